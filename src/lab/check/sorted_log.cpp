#include "check/sorted_log.h"

#include <cerrno>

#include "base/codec.h"
#include "base/error.h"
#include "check/checker.h"

namespace harborline::check {
namespace {

void require(bool done) {
  if (!done) throw Error("could not sort the log in a temporary file: {}", std::strerror(errno));
}

// A scene's own fields leave out what only some readers are sent.
Bytes encode_whole(const Record& record) {
  Bytes bytes = encode(record);
  if (const auto* shown = std::get_if<SceneRecord>(&record)) {
    Writer writer(bytes);
    writer(withheld_in(shown->vehicles), shown->scene.ground);
    for (const SceneObject& object : shown->scene.objects) writer(object.borne_out.bits());
  }
  return bytes;
}

Record decode_whole(ByteView bytes) {
  Reader reader(bytes);
  Record record;
  reader(record);
  if (auto* shown = std::get_if<SceneRecord>(&record)) {
    std::string withheld;
    reader(withheld, shown->scene.ground);
    std::string_view causes = withheld;
    take_withheld(causes, shown->vehicles);
    for (SceneObject& object : shown->scene.objects) {
      std::uint8_t bits = 0;
      reader(bits);
      object.borne_out = BorneOut::of(bits);
    }
  }
  if (!reader.ok()) throw Error("the log has a record with a number or a time out of range");
  return record;
}

}  // namespace

void SortedLog::add(const Record& record) {
  const Bytes& bytes = buffered_.emplace_back(time_of(record), encode_whole(record)).second;
  buffered_bytes_ += bytes.capacity() + sizeof buffered_.back();
  if (buffered_bytes_ >= memory_bytes_) spill();
}

void SortedLog::spill() {
  std::FILE* run = runs_.emplace_back(std::tmpfile(), std::fclose).get();
  require(run != nullptr);
  std::ranges::stable_sort(buffered_, {}, &std::pair<WallTime, Bytes>::first);
  for (const auto& [time, bytes] : buffered_) {
    const std::size_t size = bytes.size();
    require(std::fwrite(&size, sizeof size, 1, run) == 1 && std::fwrite(bytes.data(), size, 1, run) == 1);
  }
  require(std::fseek(run, 0, SEEK_SET) == 0);
  buffered_.clear();
  buffered_bytes_ = 0;
  read_head(runs_.size() - 1);
}

void SortedLog::read_head(std::size_t run) {
  std::FILE* file = runs_[run].get();
  std::size_t size = 0;
  if (std::fread(&size, sizeof size, 1, file) != 1) return require(std::feof(file) != 0);
  Bytes bytes(size);
  require(std::fread(bytes.data(), size, 1, file) == 1);
  Record record = decode_whole(bytes);
  const WallTime time = time_of(record);
  heads_.emplace(std::pair{time, run}, std::move(record));
}

std::optional<Record> SortedLog::next() {
  if (!buffered_.empty()) spill();
  if (heads_.empty()) return std::nullopt;
  auto head = heads_.extract(heads_.begin());
  read_head(head.key().second);
  return std::move(head.mapped());
}

}  // namespace harborline::check
