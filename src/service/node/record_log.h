#pragma once

#include <array>
#include <set>
#include <span>

#include "node/data_file.h"
#include "node/entry_layout.h"
#include "replica/disk.h"

namespace harborline::node {

namespace pb {
class LogEntry;
}

// The headers and states of a node's replicas, in an append-only log. A sync writes whole pages of its own
// over space that is allocated already, so it costs the device those pages and no metadata. Two files take
// turns: when one is full the log goes on in the other, and copies each record there, a few with each sync.
class RecordLog {
 public:
  // The entries with writes that can be read in the folder, whether or not they make a whole log.
  static std::ptrdiff_t count_commits(const std::filesystem::path& folder);
  // Replaces any log in the folder with one of a single entry.
  static void create(const std::filesystem::path& folder, std::span<const replica::DiskWrite> writes);
  // Throws Corruption unless both files have their length, and every entry but the very last is whole.
  explicit RecordLog(const std::filesystem::path& folder, Format format = spoken_formats().oldest);

  const std::map<RegionId, replica::StoredReplica>& replicas() const { return replicas_; }
  // All or none.
  void append(std::span<const replica::DiskWrite> writes);
  // For the entries that follow.
  void use_format(Format format) { format_ = format; }
  Format format() const { return format_; }

 private:
  struct Empty {};
  struct Found;
  RecordLog(const std::filesystem::path& folder, Empty);

  std::map<std::uint64_t, Found> read_entries();
  void make_room(std::size_t bytes, std::uint64_t oldest_needed);
  void write_entry(pb::LogEntry& entry, std::uint64_t oldest_needed);
  void apply(RegionId region, bool wipe, ByteView header, std::span<const Change> changes);
  void turn_if_full();
  void copy_some(pb::LogEntry& entry);

  std::array<DataFile, 2> files_;
  std::array<std::size_t, 2> file_bytes_{};
  std::map<RegionId, replica::StoredReplica> replicas_;
  Format format_ = spoken_formats().oldest;
  std::size_t file_ = 0;
  std::size_t end_ = 0;
  std::size_t limit_ = 0;
  std::uint64_t next_serial_ = 0;
  std::uint64_t first_in_file_ = 0;
  std::uint64_t oldest_needed_ = 0;
  std::set<RegionId> to_copy_;  // Their records still need the other file.
};

}  // namespace harborline::node
