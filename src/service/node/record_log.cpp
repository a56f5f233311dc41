#include "node/record_log.h"

#include "base/replace_file.h"
#include "node/database.h"
#include "node/store.pb.h"
#include "replica/messages.h"

namespace harborline::node {
namespace {

// No page is written twice in a turn, so a power cut can't tear an entry that was synced.
constexpr std::size_t kPageBytes = 4096;
// A file is full at this size, or at so many times the records. More copies less, and is slower to read.
constexpr std::size_t kLeastFileBytes = 1 << 20;
constexpr std::size_t kFileToRecords = 8;
// A sync stops copying records at this much. More ends a turn sooner, and delays that sync.
constexpr std::size_t kCopyBytes = 256 << 10;

std::size_t whole_pages(std::size_t bytes) { return (bytes + kPageBytes - 1) / kPageBytes * kPageBytes; }

std::size_t bytes_in(const replica::StoredReplica& replica) {
  std::size_t bytes = replica.header.size();
  for (const auto& [key, value] : replica.state) bytes += sizeof key + value.size();
  return bytes;
}

pb::LogEntry::Write& add_write(RegionId region, bool wipe, ByteView header, pb::LogEntry& entry) {
  pb::LogEntry::Write& write = *entry.add_writes();
  write.set_region(raw(region));
  write.set_wipe(wipe);
  write.set_header(schema::field_of(header));
  return write;
}

}  // namespace

RecordLog::RecordLog(const std::filesystem::path& folder, Empty /*unused*/)
    : files_{DataFile(folder / "record.0"), DataFile(folder / "record.1")} {}

struct RecordLog::Found {
  pb::LogEntry entry;
  std::size_t file;
  std::size_t begin;
  std::size_t end;
};

// By their serials. A page whose sync failed stays in the kernel's cache as if it were stored, so the cache
// is dropped first.
std::map<std::uint64_t, RecordLog::Found> RecordLog::read_entries() {
  std::map<std::uint64_t, Found> found;
  for (std::size_t file = 0; file < files_.size(); ++file) {
    files_.at(file).sync_and_uncache();  // It may have been written just before a crash, or copied here.
    const Bytes bytes = files_.at(file).read_all();
    file_bytes_.at(file) = bytes.size();
    for (std::size_t offset = 0; offset < bytes.size();) {
      pb::LogEntry entry;
      const std::size_t size = unwrap(ByteView(bytes).subspan(offset), entry);
      const std::size_t begin = std::exchange(offset, offset + std::max(whole_pages(size), kPageBytes));
      const std::uint64_t serial = entry.serial();
      if (size > 0) found[serial] = {std::move(entry), file, begin, offset};
    }
  }
  return found;
}

std::ptrdiff_t RecordLog::count_commits(const std::filesystem::path& folder) {
  return std::ranges::count_if(RecordLog(folder, Empty{}).read_entries(),
                               [](const auto& found) { return !found.second.entry.writes().empty(); });
}

void RecordLog::create(const std::filesystem::path& folder, std::span<const replica::DiskWrite> writes) {
  RecordLog log(folder, Empty{});
  for (const DataFile& file : log.files_) {
    file.resize(0);
    file.write_at(0, Bytes(kLeastFileBytes));
    file.sync_and_uncache();
  }
  log.file_bytes_.fill(kLeastFileBytes);
  log.append(writes);
  sync_path(folder);
}

RecordLog::RecordLog(const std::filesystem::path& folder, Format format) : RecordLog(folder, Empty{}) {
  use_format(format);
  const std::map<std::uint64_t, Found> found = read_entries();
  if (found.empty()) throw Corruption("its log is gone");
  const Found& newest = found.rbegin()->second;
  const auto& known_bytes = newest.entry.file_bytes();
  for (int file = 0; file < std::ssize(files_); ++file) {
    if (file_bytes_.at(file) < (file < known_bytes.size() ? known_bytes[file] : kLeastFileBytes))
      throw Corruption("record.{} is missing, or has been cut short", file);
  }
  file_ = newest.file;
  end_ = newest.end;
  next_serial_ = newest.entry.serial() + 1;
  first_in_file_ = oldest_needed_ = newest.entry.oldest_needed();
  for (std::uint64_t serial = oldest_needed_; serial < next_serial_; ++serial) {
    const auto next = found.find(serial);
    if (next == found.end()) throw Corruption("entry {} of its log is damaged", serial);
    if (next->second.file != file_) first_in_file_ = serial + 1;
    for (const pb::LogEntry::Write& write : next->second.entry.writes()) {
      apply(static_cast<RegionId>(write.region()), write.wipe(), schema::bytes_in(write.header()),
            replica::read(write.changes()));
    }
  }
  // The kernel need not drop its cache when it is asked to. Only this entry's sync can have failed.
  const Bytes written = files_.at(file_).read_all();
  files_.at(file_).write_at(newest.begin, ByteView(written).first(newest.end).subspan(newest.begin));
  for (const DataFile& file : files_) file.sync_and_uncache();
  if (first_in_file_ == oldest_needed_) return;
  for (const auto& [region, replica] : replicas_) to_copy_.insert(region);
}

void RecordLog::append(std::span<const replica::DiskWrite> writes) {
  turn_if_full();
  pb::LogEntry entry;
  for (const replica::DiskWrite& write : writes) {
    pb::LogEntry::Write& logged = add_write(write.region, write.wipe, write.header, entry);
    const auto changes = write.changes ? std::span(*write.changes) : std::span<const Change>{};
    for (const Change& change : changes)
      replica::write(change.key, change.value ? &*change.value : nullptr, *logged.mutable_changes());
    apply(write.region, write.wipe, write.header, changes);
  }
  const std::uint64_t needed_before = oldest_needed_;
  copy_some(entry);
  make_room(entry.ByteSizeLong(), needed_before);
  write_entry(entry, oldest_needed_);
}

// A page is always left over. An empty entry there tells of the new size, so that no cut leaves a file that
// looks whole.
void RecordLog::make_room(std::size_t bytes, std::uint64_t oldest_needed) {
  const std::size_t wanted = end_ + whole_pages(bytes) + 2 * kPageBytes;
  if (wanted <= file_bytes_.at(file_)) return;
  file_bytes_.at(file_) = wanted + kLeastFileBytes;
  files_.at(file_).resize(file_bytes_.at(file_));
  files_.at(file_).sync();
  pb::LogEntry empty;
  write_entry(empty, oldest_needed);
}

void RecordLog::write_entry(pb::LogEntry& entry, std::uint64_t oldest_needed) {
  entry.set_serial(next_serial_++);
  entry.set_oldest_needed(oldest_needed);
  entry.mutable_file_bytes()->Assign(file_bytes_.begin(), file_bytes_.end());
  Bytes bytes = wrap(entry, format_);
  bytes.resize(whole_pages(bytes.size()));
  files_.at(file_).write_at(end_, bytes);
  files_.at(file_).sync();
  end_ += bytes.size();
}

void RecordLog::apply(RegionId region, bool wipe, ByteView header, std::span<const Change> changes) {
  if (wipe) replicas_.erase(region);
  if (wipe && header.empty()) return;
  replica::StoredReplica& replica = replicas_[region];
  replica.region = region;
  replica.header.assign(header.begin(), header.end());
  for (const Change& change : changes) replica::apply_change(change, replica.state);
}

void RecordLog::turn_if_full() {
  if (end_ < limit_ || oldest_needed_ != first_in_file_) return;
  std::size_t record_bytes = 0;
  for (const auto& [region, replica] : replicas_) record_bytes += bytes_in(replica);
  limit_ = std::max(kLeastFileBytes, kFileToRecords * record_bytes);
  if (end_ < limit_) return;
  file_ = 1 - file_;
  end_ = 0;
  first_in_file_ = next_serial_;
  for (const auto& [region, replica] : replicas_) to_copy_.insert(region);
}

void RecordLog::copy_some(pb::LogEntry& entry) {
  for (std::size_t copied = 0; !to_copy_.empty() && copied < kCopyBytes; to_copy_.erase(to_copy_.begin())) {
    const auto found = replicas_.find(*to_copy_.begin());
    if (found == replicas_.end()) continue;
    const replica::StoredReplica& replica = found->second;
    pb::LogEntry::Write& whole = add_write(replica.region, true, replica.header, entry);
    for (const auto& [key, value] : replica.state) replica::write(key, &value, *whole.mutable_changes());
    copied += bytes_in(replica);
  }
  if (to_copy_.empty()) oldest_needed_ = first_in_file_;
}

}  // namespace harborline::node
