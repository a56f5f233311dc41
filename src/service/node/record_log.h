#pragma once

#include <array>
#include <set>
#include <span>

#include "deltas/deltas.h"
#include "deltas/rounds.h"
#include "node/data_file.h"
#include "node/log_chain.h"

namespace harborline::node {

namespace pb {
class LogEntry;
class LogWrite;
}  // namespace pb

// The headers and states of a node's replicas, as an append-only log of their differences. A sync writes
// whole pages of its own over pages that were written before, so it costs the device those and no metadata.
// Two files take turns: when one is full the log goes on in the other, and copies each replica there, a few
// with each sync.
class RecordLog {
 public:
  static constexpr std::string_view kPrefix = "log.";

  // The entries with writes that can be read in the folder, whether or not they make a whole log.
  static std::ptrdiff_t count_commits(const std::filesystem::path& folder);
  // Replaces any log in the folder with one of a single entry.
  static void create(const std::filesystem::path& folder, std::span<const replica::DiskWrite> writes);
  // Throws Corruption unless both files have their length, and every entry but the very last is whole. It
  // writes nothing.
  explicit RecordLog(const std::filesystem::path& folder, Format format = spoken_formats().oldest,
                     LastUser last_user = LastUser::kSealing);

  const std::map<RegionId, replica::StoredReplica>& replicas() const { return replicas_; }
  // All or none.
  void append(std::span<const replica::DiskWrite> writes);
  void turn_if_full();
  // A turn, and then zeros over all that came before it.
  struct Scrub {
    bool has_turned = false;
    std::array<std::size_t, 2> zeroed{};
  };
  // Takes a short step. True if none was left.
  bool go_on_with(Scrub& scrub);
  // For the entries that follow.
  void use_format(Format format) { format_ = format; }
  Format format() const { return format_; }

 private:
  struct Empty {};
  RecordLog(const std::filesystem::path& folder, Empty);

  std::array<Bytes, 2> read_files();
  void note_pages(std::size_t file, std::size_t offset, ByteView bytes);
  void write_pages(std::size_t file, std::size_t offset, ByteView bytes);
  void replay(const pb::LogWrite& write, deltas::Rounds& rounds);
  void turn();
  std::size_t full_bytes() const;
  void encode(RegionId region, ByteView header, const Changes& changes, pb::LogWrite& out);
  const replica::StoredReplica& base_of(const pb::LogWrite& write) const;
  void apply(const pb::LogWrite& write, ByteView header, const Changes& changes);
  void copy_some(pb::LogEntry& entry);
  void make_room(std::size_t bytes, std::uint64_t oldest_needed);
  void write_entry(pb::LogEntry& entry, std::uint64_t oldest_needed);

  std::array<DataFile, 2> files_;
  std::array<std::size_t, 2> file_bytes_{};
  std::array<std::vector<std::uint64_t>, 2> first_words_;  // Of each page.
  std::uint64_t seal_;
  std::map<RegionId, replica::StoredReplica> replicas_;
  Format format_ = spoken_formats().oldest;
  std::size_t file_ = 0;
  std::size_t end_ = 0;
  std::size_t copied_bytes_ = 0;  // In this turn.
  std::uint64_t next_serial_ = 0;
  std::uint64_t first_in_file_ = 0;
  std::uint64_t oldest_needed_ = 0;
  std::unique_ptr<deltas::Deltas> deltas_ = std::make_unique<deltas::Deltas>();
  // These regions still need the other file. Their writes go on with what it had learnt, so that a reader
  // who begins with this file can pass them over.
  std::set<RegionId> to_copy_;
  std::unique_ptr<deltas::Deltas> last_deltas_;
};

}  // namespace harborline::node
