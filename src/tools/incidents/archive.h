// The incident archive's file. One process writes it while any number read. One thread uses each of these.
#pragma once

#include "base/file.h"
#include "city/city.h"
#include "incidents/block.h"
#include "node/database.h"

namespace harborline::incidents {

struct Span {
  WallTime from;
  WallTime to;

  bool has(WallTime time) const { return from <= time && time < to; }
};

struct Block {
  RegionId region{};
  Span span;
  Bytes reports;
  Bytes scenes;
};

struct Hole {
  RegionId region = kNoRegion;  // That is, any.
  Span span;
  std::string cause;
};

// Joins the neighbours of one region and cause.
std::vector<Hole> joined(std::vector<Hole> holes);

struct Limits {
  std::uint64_t bytes = std::uint64_t{100} << 30;
  Duration age = 7 * 24h;
};

// Every call throws Error.
class Archive {
 public:
  enum Use : std::uint8_t { kRead, kWrite };
  Archive(const std::filesystem::path& path, Use use);

  void add_map(const City& city, WallTime from);
  // All that was heard while `watched`, or none of it. The oldest gives way.
  // What is `withdrawn` was given as holes, now or earlier, and has turned out to lack nothing.
  // The lead is that of this machine's clock over the one by which it watched.
  void add(Span watched, std::span<const Block> blocks, std::span<const Hole> holes, Limits limits,
           std::span<const Hole> withdrawn = {}, Duration keepers_lead = {});

  // Leaves one file, which can be read where nothing can be written.
  void finish();

  // The reader's next call sees a later moment. Until then the writer can't reuse the room of this one.
  void let_go();
  // From the first moment that it has to the last. Nothing if it is empty.
  std::optional<Span> extent();
  City map_at(WallTime time);
  std::vector<WallTime> new_maps(Span span);
  // These three are in order of time. With no regions, holes() gives those of all.
  std::vector<Hole> holes(std::span<const RegionId> regions, Span span);
  std::vector<RecordedReport> reports(std::span<const RegionId> regions, Span span);
  std::vector<SceneRecord> scenes(std::span<const RegionId> regions, Span span, records::VehicleNames& names);

 private:
  std::int64_t number(const char* query);
  // Drops the first watch that fits. Its holes that last longer go to the `newest`. False if there is none.
  bool drop_first(const std::string& condition, WallTime newest);
  void each_block(std::string_view column, std::span<const RegionId> regions, Span span,
                  const std::function<void(ByteView)>& take);

  FileHandle lock_;
  node::Database database_;
};

}  // namespace harborline::incidents
