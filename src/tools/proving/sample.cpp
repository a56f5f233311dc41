#include "proving/sample.h"

#include <cerrno>

#include "base/error.h"
#include "base/progress.h"
#include "base/whole_output.h"
#include "records/report_reader.h"
#include "records/report_writer.h"
#include "wire/report_codec.h"

namespace harborline::proving {
namespace {

// Two vehicles that see one place clearly are at most this far apart.
constexpr float kCellM = 100;
constexpr Duration kLongestInterval = 1100ms;

struct Entry {
  RecordedReport recorded;
  Bytes packed;  // Its report as it came over the radio, in a tenth of a recording's bytes.
  bool sector_is_partial = false;

  void fields(auto& io) {
    io(recorded.vehicle, recorded.group, recorded.make, recorded.arrives, recorded.station, recorded.thinned,
       recorded.profile, sector_is_partial, packed);
  }
};

void require(bool done) {
  if (!done) throw Error("could not keep the sample: {}", std::strerror(errno));
}

}  // namespace

Sample::Sample(Plane plane, MakeId make, const std::filesystem::path& recording)
    : plane_(std::move(plane)), make_(make), file_(std::tmpfile(), std::fclose) {
  require(file_ != nullptr);
  if (recording.empty()) return;
  if (has_content(recording)) {
    records::ReportReader reader(recording);
    records::BrokenLines broken;
    for (RecordedReport recorded; reader.next(recorded, broken);) keep(recorded);
    if (!has_heard_the_make())
      throw Error("{} is no sample of this make: name a new file", recording.string());
  }
  recording_.reset(std::fopen(recording.c_str(), "ae"));
  // A run that was stopped may have left half a line.
  require(recording_ != nullptr && (bytes_ == 0 || std::fputc('\n', recording_.get()) != EOF));
}

void Sample::add(const RecordedReport& recorded) {
  if (!keep(recorded) || recording_ == nullptr) return;
  std::string line;
  records::append_report(recorded, line);
  require(std::fwrite(line.data(), line.size(), 1, recording_.get()) == 1);
}

bool Sample::keep(const RecordedReport& recorded) {
  const Vec2 place = plane_.to_plane(recorded.report.position);
  const Cell cell{std::floor(place.x / kCellM), std::floor(place.y / kCellM)};
  if (make_id(recorded.make) == make_) {
    for (int around = 0; around < 9; ++around)
      visited_[{cell.first + around % 3 - 1, cell.second + around / 3 - 1}] = recorded.arrives;
    Sender& sender = senders_[recorded.vehicle];
    const Duration gap = recorded.arrives - std::exchange(sender.last, recorded.arrives);
    driven_ += sender.driving.add(recorded, place, gap > 0s && gap <= kLongestInterval ? gap : 0s);
  } else if (recorded.arrives - visited_[cell] > 2 * kLongestInterval) {
    return false;
  }
  Entry entry{recorded, {}, recorded.report.sector_is_partial};
  wire::write_report(recorded.report, entry.packed, true);
  const Bytes bytes = encode(entry);
  const auto size = static_cast<std::uint32_t>(bytes.size());
  require(std::fwrite(&size, sizeof size, 1, file_.get()) == 1 &&
          std::fwrite(bytes.data(), size, 1, file_.get()) == 1);
  bytes_ += sizeof size + size;
  return true;
}

void Sample::read(const std::function<void(RecordedReport)>& take) {
  require(recording_ == nullptr || std::fflush(recording_.get()) == 0);
  require(std::fseek(file_.get(), 0, SEEK_SET) == 0);
  Progress progress;
  const std::string work = fmt::format("pass {} through the sample", ++passes_);
  Bytes bytes;
  std::uint64_t done = 0;
  for (std::uint32_t size = 0; std::fread(&size, sizeof size, 1, file_.get()) == 1;) {
    bytes.resize(size);
    require(std::fread(bytes.data(), size, 1, file_.get()) == 1);
    Entry entry = decode<Entry>(bytes).value_or(Entry{});
    require(wire::read_report(entry.packed, entry.recorded.report));
    entry.recorded.report.sector_is_partial = entry.sector_is_partial;
    take(std::move(entry.recorded));
    progress.show_share(work, done += sizeof size + size, bytes_);
  }
  require(std::feof(file_.get()) != 0);
}

}  // namespace harborline::proving
