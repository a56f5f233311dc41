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

}  // namespace

void SortedLog::add(const Record& record) {
  const Bytes& bytes = buffered_.emplace_back(time_of(record), encode(record)).second;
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
  std::optional<Record> record = decode<Record>(bytes);
  if (!record) throw Error("the log has a record with a number or a time out of range");
  const WallTime time = time_of(*record);
  heads_.emplace(std::pair{time, run}, std::move(*record));
}

std::optional<Record> SortedLog::next() {
  if (!buffered_.empty()) spill();
  if (heads_.empty()) return std::nullopt;
  auto head = heads_.extract(heads_.begin());
  read_head(head.key().second);
  return std::move(head.mapped());
}

}  // namespace harborline::check
