// How large a log's scenes are on the wire: whole, and as deltas against the scene 100 ms before.
//
//   wire_scene_size_bench CITY LOG
#include <map>

#include "city/city_file.h"
#include "records/log_reader.h"
#include "wire/scene_codec.h"

namespace harborline {
namespace {

constexpr std::size_t kObjectsPerBin = 100;

struct Tally {
  std::size_t scenes = 0;
  std::size_t objects = 0;
  std::size_t whole_bytes = 0;
  std::array<std::size_t, 2> delta_bytes{};  // For a library before 0.6.0, and in Rice codes.
  std::array<std::chrono::duration<double, std::micro>, 2> taken{};
};

struct Stream {
  wire::SceneEncoder encoder;
  std::optional<wire::Acknowledged> last;
};

void measure(const City& city, const std::filesystem::path& log) {
  records::LogReader reader(log, city);
  std::map<SegmentId, Stream> streams;
  std::map<std::size_t, Tally> bins;
  while (const auto record = reader.next()) {
    const auto* published = std::get_if<SceneRecord>(&*record);
    if (published == nullptr) continue;
    const Scene& scene = published->scene;
    Stream& stream =
        streams.try_emplace(scene.segment, Stream{{city.segment(scene.segment).name, city.plane()}})
            .first->second;
    stream.encoder.push(scene);
    Tally& tally = bins[scene.objects.size() / kObjectsPerBin];
    ++tally.scenes;
    tally.objects += scene.objects.size();
    tally.whole_bytes += stream.encoder.encode(std::nullopt).size();
    for (const bool rice : {tally.scenes % 2 == 0, tally.scenes % 2 != 0}) {
      const auto start = std::chrono::steady_clock::now();
      tally.delta_bytes.at(rice) +=
          stream.encoder.fill({.acknowledged = stream.last, .reads_rice = rice}).size();
      tally.taken.at(rice) += std::chrono::steady_clock::now() - start;
    }
    stream.last = {scene.segment, scene.frame};
  }
  std::puts("| scenes | mean objects | bytes whole | as a delta | in Rice codes | microseconds for each |");
  for (const auto& [bin, tally] : bins) {
    const auto scenes = static_cast<double>(tally.scenes);
    fmt::print("| {} | {} | {} | {} | {} | {:.1f}, {:.1f} |\n", tally.scenes, tally.objects / tally.scenes,
               tally.whole_bytes / tally.scenes, tally.delta_bytes[0] / tally.scenes,
               tally.delta_bytes[1] / tally.scenes, tally.taken[0].count() / scenes,
               tally.taken[1].count() / scenes);
  }
}

}  // namespace
}  // namespace harborline

int main(int argc, char** argv) try {
  if (argc != 3) throw harborline::Error("usage: wire_scene_size_bench CITY LOG");
  harborline::measure(harborline::read_city(argv[1]), argv[2]);
} catch (const std::exception& error) {
  std::fprintf(stderr, "%s\n", error.what());
  return 2;
}
