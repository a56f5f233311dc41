#include "node/record_log.h"

#include "base/replace_file.h"
#include "node/database.h"
#include "node/store.pb.h"
#include "schema/message.h"
#include "wire/keys.h"

namespace harborline::node {
namespace {

constexpr std::size_t kLeastFileBytes = 2 << 20;
// A file grows by this much more than it must, and is full this far from its end.
constexpr std::size_t kSpareBytes = 256 << 10;
// A file is full at so many times its copies. More copies less, and is slower to read. So a large one is full
// at the second ratio.
constexpr std::size_t kFileToCopies = 16;
constexpr std::size_t kLargeFileBytes = 16 << 20;
constexpr std::size_t kLargeFileToCopies = 4;
// A sync stops copying at this much. More ends a turn sooner, and delays that sync.
constexpr std::size_t kCopyBytes = 64 << 10;

}  // namespace

RecordLog::RecordLog(const std::filesystem::path& folder, Empty /*unused*/)
    : files_{DataFile(folder / "log.0"), DataFile(folder / "log.1")}, seal_(wire::random_number() | 1) {
  for (const DataFile& file : files_) file.bypass_cache();
}

std::array<Bytes, 2> RecordLog::read_files() {
  std::array<Bytes, 2> contents;
  for (std::size_t file = 0; file < files_.size(); ++file) {
    files_.at(file).sync();  // It may have been written just before a crash, or copied here.
    contents.at(file) = files_.at(file).read_all();
    file_bytes_.at(file) = contents.at(file).size() / kPageBytes * kPageBytes;
    note_pages(file, 0, contents.at(file));
  }
  return contents;
}

void RecordLog::note_pages(std::size_t file, std::size_t offset, ByteView bytes) {
  std::vector<std::uint64_t>& words = first_words_.at(file);
  words.resize(std::max(words.size(), whole_pages(offset + bytes.size()) / kPageBytes));
  for (std::size_t at = 0; at < bytes.size(); at += kPageBytes)
    words[(offset + at) / kPageBytes] = first_word_of(bytes.subspan(at));
}

void RecordLog::write_pages(std::size_t file, std::size_t offset, ByteView bytes) {
  files_.at(file).write_at(offset, bytes);
  note_pages(file, offset, bytes);
}

std::ptrdiff_t RecordLog::count_commits(const std::filesystem::path& folder) {
  return std::ranges::count_if(parse_pages<pb::LogEntry>(RecordLog(folder, Empty{}).read_files()),
                               [](const auto& found) { return !found.entry.writes().empty(); });
}

void RecordLog::create(const std::filesystem::path& folder, std::span<const replica::DiskWrite> writes) {
  RecordLog log(folder, Empty{});
  for (const DataFile& file : log.files_) {
    file.resize(0);
    file.write_at(0, Bytes(kLeastFileBytes));
    file.sync();
  }
  log.file_bytes_.fill(kLeastFileBytes);
  log.append(writes);
  sync_path(folder);
}

RecordLog::RecordLog(const std::filesystem::path& folder, Format format, LastUser last_user)
    : RecordLog(folder, Empty{}) {
  use_format(format);
  const auto found = entries_in<pb::LogEntry>(read_files(), last_user);
  if (found.empty()) throw Corruption("its log is gone");
  const auto& newest = found.rbegin()->second;
  for (const auto& [serial, entry] : found) {
    if (entry.seal != 0) seal_ = entry.seal;
  }
  for (int file = 0; file < std::ssize(files_); ++file) {
    if (file >= newest.entry.file_bytes_size() || file_bytes_.at(file) < newest.entry.file_bytes(file))
      throw Corruption("log.{} is missing, or has been cut short", file);
    file_bytes_.at(file) = newest.entry.file_bytes(file);  // A crash may have left holes beyond that.
  }
  first_in_file_ = oldest_needed_ = newest.entry.oldest_needed();
  std::map<std::uint32_t, deltas::Rounds> rounds;
  for (next_serial_ = oldest_needed_; next_serial_ <= newest.entry.serial(); ++next_serial_) {
    const auto next = found.find(next_serial_);
    if (next == found.end()) throw Corruption("entry {} of its log is damaged", next_serial_);
    if (next_serial_ == oldest_needed_) file_ = next->second.file;
    if (next->second.file != file_) turn();
    for (const pb::LogWrite& write : next->second.entry.writes()) replay(write, rounds[write.region()]);
  }
  end_ = newest.end;
}

void RecordLog::replay(const pb::LogWrite& write, deltas::Rounds& rounds) {
  deltas::Deltas* deltas = (write.is_of_last_turn() ? last_deltas_ : deltas_).get();
  if (deltas == nullptr) return;
  Bytes header;
  Changes changes;
  deltas->decode(schema::bytes_in(write.deltas()), base_of(write), header, changes);
  if (!write.round().empty()) rounds.decode(schema::bytes_in(write.round()), base_of(write).state, changes);
  apply(write, header, changes);
}

void RecordLog::append(std::span<const replica::DiskWrite> writes) {
  static const Changes none;
  pb::LogEntry entry;
  for (const replica::DiskWrite& write : writes) {
    const Changes& changes = write.changes ? *write.changes : none;
    pb::LogWrite& logged = *entry.add_writes();
    logged.set_wipe(write.wipe);
    logged.set_region(raw(write.region));
    if (deltas::fits(write.coded, base_of(logged).state))
      logged.set_round(write.coded.data(), write.coded.size());
    encode(write.region, write.header, changes, logged);
    apply(logged, write.header, changes);
  }
  const std::uint64_t needed_before = oldest_needed_;
  copy_some(entry);
  make_room(entry.ByteSizeLong(), needed_before);
  // The other file gives back what one large write once took, after an entry has told of that.
  std::size_t& other_bytes = file_bytes_.at(1 - file_);
  const bool shrinks = needed_before == first_in_file_ && other_bytes > 2 * (full_bytes() + kLargeFileBytes);
  if (shrinks) other_bytes = whole_pages(full_bytes()) + kSpareBytes;
  write_entry(entry, oldest_needed_);
  if (shrinks) files_.at(1 - file_).resize(other_bytes);
}

void RecordLog::encode(RegionId region, ByteView header, const Changes& changes, pb::LogWrite& out) {
  out.set_region(raw(region));
  out.set_is_of_last_turn(!out.wipe() && to_copy_.contains(region));
  const Bytes bytes = (out.is_of_last_turn() ? last_deltas_ : deltas_)
                          ->encode(base_of(out), header, changes, out.round().empty());
  out.set_deltas(bytes.data(), bytes.size());
}

const replica::StoredReplica& RecordLog::base_of(const pb::LogWrite& write) const {
  static const replica::StoredReplica none;
  const auto found = replicas_.find(static_cast<RegionId>(write.region()));
  return write.wipe() || found == replicas_.end() ? none : found->second;
}

void RecordLog::apply(const pb::LogWrite& write, ByteView header, const Changes& changes) {
  const auto region = static_cast<RegionId>(write.region());
  if (write.is_copy()) copied_bytes_ += write.deltas().size();
  if (write.wipe()) {
    replicas_.erase(region);
    to_copy_.erase(region);
    if (header.empty() && !write.is_copy()) return;
  }
  replica::StoredReplica& replica = replicas_[region];
  replica.region = region;
  replica.header.assign(header.begin(), header.end());
  for (const Change& change : changes) replica::apply_change(change, replica.state);
}

std::size_t RecordLog::full_bytes() const {
  return std::max({kLeastFileBytes - kSpareBytes, std::min(kFileToCopies * copied_bytes_, kLargeFileBytes),
                   kLargeFileToCopies * copied_bytes_});
}

void RecordLog::turn_if_full() {
  if (end_ >= full_bytes() && oldest_needed_ == first_in_file_) turn();
}

void RecordLog::turn() {
  file_ = 1 - file_;
  end_ = copied_bytes_ = 0;
  first_in_file_ = next_serial_;
  last_deltas_ = std::exchange(deltas_, std::make_unique<deltas::Deltas>());
  for (const auto& [region, replica] : replicas_) to_copy_.insert(region);
}

void RecordLog::copy_some(pb::LogEntry& entry) {
  for (const std::size_t before = copied_bytes_; !to_copy_.empty() && copied_bytes_ - before < kCopyBytes;) {
    replica::StoredReplica replica = std::move(replicas_.at(*to_copy_.begin()));
    Changes whole;
    for (auto& [key, value] : replica.state) whole.push_back({key, std::move(value)});
    pb::LogWrite& logged = *entry.add_writes();
    logged.set_wipe(true);
    logged.set_is_copy(true);
    encode(replica.region, replica.header, whole, logged);
    apply(logged, replica.header, whole);
  }
  if (!to_copy_.empty()) return;
  oldest_needed_ = first_in_file_;
  last_deltas_.reset();
}

// A page is always left over. An empty entry there tells of the new size, so that no cut leaves a file that
// looks whole.
void RecordLog::make_room(std::size_t bytes, std::uint64_t oldest_needed) {
  const std::size_t wanted = end_ + whole_pages(bytes) + 2 * kPageBytes;
  std::size_t& size = file_bytes_.at(file_);
  if (wanted <= size) return;
  for (const Bytes zeros(kSpareBytes); size < wanted + kSpareBytes; size += zeros.size())
    write_pages(file_, size, zeros);
  files_.at(file_).sync();
  pb::LogEntry empty;
  write_entry(empty, oldest_needed);
}

// No page is written twice in a turn, so a power cut can't tear an entry that was synced.
void RecordLog::write_entry(pb::LogEntry& entry, std::uint64_t oldest_needed) {
  entry.set_serial(next_serial_++);
  entry.set_oldest_needed(oldest_needed);
  entry.mutable_file_bytes()->Assign(file_bytes_.begin(), file_bytes_.end());
  entry.set_seal(seal_);
  entry.set_word_beyond(0);
  Bytes bytes = wrap(entry, format_);
  const std::vector<std::uint64_t>& words = first_words_.at(file_);
  if (const std::size_t beyond = (end_ + whole_pages(bytes.size())) / kPageBytes; beyond < words.size()) {
    entry.set_word_beyond(words[beyond]);
    bytes = wrap(entry, format_);  // To the same size.
  }
  bytes.resize(whole_pages(bytes.size()));
  write_pages(file_, end_, bytes);
  files_.at(file_).sync();
  end_ += bytes.size();
}

bool RecordLog::go_on_with(Scrub& scrub) {
  if (oldest_needed_ == first_in_file_ && !std::exchange(scrub.has_turned, true)) turn();
  if (oldest_needed_ != first_in_file_) {
    append({});
    return false;
  }
  for (std::size_t file = 0; file < files_.size(); ++file) {
    const std::size_t from = std::max(scrub.zeroed.at(file), file == file_ ? end_ : 0);
    if (from >= file_bytes_.at(file)) continue;
    scrub.zeroed.at(file) = std::min(from + kSpareBytes, file_bytes_.at(file));
    write_pages(file, from, Bytes(scrub.zeroed.at(file) - from));
    files_.at(file).sync();
    return false;
  }
  for (std::size_t file = 0; file < files_.size(); ++file) files_.at(file).resize(file_bytes_.at(file));
  return true;
}

}  // namespace harborline::node
