#include "check/summary.h"

#include <absl/container/flat_hash_map.h>

#include <numeric>

#include "base/error.h"
#include "base/file.h"
#include "base/whole_output.h"
#include "check/digest.h"

namespace harborline::check {
namespace {

constexpr std::size_t kMaxSummaryBytes = std::size_t{256} << 20;

struct SummaryFile {
  static constexpr std::uint32_t kVersion = 12;

  std::uint32_t version = kVersion;
  std::uint64_t checksum = 0;
  Summary summary;

  void fields(auto& io) { io(version, checksum, summary); }
};

// `join` settles a key that both hold.
template <class Key, class Value>
void merge_tables(Table<Key, Value>& ours, const Table<Key, Value>& theirs, auto join) {
  absl::flat_hash_map<Key, Value> all(ours.begin(), ours.end());
  for (const auto& [key, value] : theirs) {
    const auto [row, added] = all.try_emplace(key, value);
    if (!added) join(row->second, value);
  }
  ours = table_of(all);
}

}  // namespace

std::uint64_t Withheld::total() const { return std::reduce(by_cause.begin(), by_cause.end()); }

void Withheld::merge(const Withheld& other) {
  std::ranges::transform(by_cause, other.by_cause, by_cause.begin(), std::plus{});
}

void VehicleSummary::merge(const VehicleSummary& other) {
  role = std::max(role, other.role);
  if (seen && other.seen)
    seen = Period{std::min(seen->from, other.seen->from), std::max(seen->to, other.seen->to)};
  if (!seen) seen = other.seen;
  scenes += other.scenes;
  withheld.merge(other.withheld);
  last_weighted = std::max(last_weighted, other.last_weighted);
  keep_least(first_down_weighted, other.first_down_weighted);
  keep_least(first_flagged, other.first_flagged);
  if (!flag_kind) flag_kind = other.flag_kind;
  last_unflagged_version = std::max(last_unflagged_version, other.last_unflagged_version);
  keep_least(first_flagged_version, other.first_flagged_version);
  thinned |= other.thinned;
  held |= other.held;
  last_serial = std::max(last_serial, other.last_serial);
  keep_least(first_closed, other.first_closed);
  keep_least(first_fall, other.first_fall);
  keep_least(first_short, other.first_short);
}

void Responsiveness::merge(const Responsiveness& other) {
  latencies.merge(other.latencies);
  fresh.merge(other.fresh);
  gap_at_10_hz = std::max(gap_at_10_hz, other.gap_at_10_hz);
  if (other.longest_gap > longest_gap) {
    longest_gap = other.longest_gap;
    longest_gap_ended = other.longest_gap_ended;
  }
}

void SecondOfLatency::merge(const SecondOfLatency& other) {
  city.merge(other.city);
  hot.merge(other.hot);
  not_fresh += other.not_fresh;
  gap_at_10_hz = std::max(gap_at_10_hz, other.gap_at_10_hz);
  longest_gap = std::max(longest_gap, other.longest_gap);
}

void Accuracy::merge(const Accuracy& other) {
  fused.merge(other.fused);
  single.merge(other.single);
  id_kept.merge(other.id_kept);
  covered_verified.merge(other.covered_verified);
  verified_unreal.merge(other.verified_unreal);
  verified_lone.merge(other.verified_lone);
  surplus.merge(other.surplus);
  real_refuted.merge(other.real_refuted);
  people_refuted.merge(other.people_refuted);
  on_clear_ground.merge(other.on_clear_ground);
  people_on_clear_ground.merge(other.people_on_clear_ground);
  reported_shown.merge(other.reported_shown);
  reports_examined.merge(other.reports_examined);
  colluders_phantoms_verified += other.colluders_phantoms_verified;
  seconded_phantoms_verified += other.seconded_phantoms_verified;
  liars_trust_rises += other.liars_trust_rises;
  sightings_in_holes += other.sightings_in_holes;
}

void LoadSummary::merge(const LoadSummary& other) {
  records += other.records;
  pairs += other.pairs;
  sums += other.sums;
  second_tier += other.second_tier;
  refused += other.refused;
  most_pairs = std::max(most_pairs, other.most_pairs);
  most_sums = std::max(most_sums, other.most_sums);
  most_second_tier = std::max(most_second_tier, other.most_second_tier);
}

void Summary::merge(const Summary& other) {
  options.live |= other.options.live;
  options.clocks_right &= other.options.clocks_right;
  for (const VehicleId vehicle : other.options.cleared)
    if (!options.was_cleared(vehicle)) options.cleared.push_back(vehicle);
  scenes += other.scenes;
  degraded_scenes += other.degraded_scenes;
  truncated_scenes += other.truncated_scenes;
  truncated_when_warm.merge(other.truncated_when_warm);
  flags += other.flags;
  breaches.merge(other.breaches);
  const auto add_up = [](auto& ours, const auto& theirs) { ours.merge(theirs); };
  const auto keep_ours = [](auto& /*ours*/, const auto& /*theirs*/) {};
  merge_tables(vehicles, other.vehicles, add_up);
  merge_tables(seconds, other.seconds, add_up);
  merge_tables(lies, other.lies, keep_ours);
  merge_tables(names, other.names, keep_ours);
  city.merge(other.city);
  hot.merge(other.hot);
  accuracy.merge(other.accuracy);
  load.merge(other.load);
  for (std::size_t left = frame_digests.merge(other.frame_digests); left > 0; --left)
    breaches.add(Breach::kOneNumberTwoScenes, {.detail = "two shards differ on a sampled frame"});
  for (std::size_t left = stamps.merge(other.stamps); left > 0; --left)
    breaches.add(Breach::kOneVersionTwoStamps, {.detail = "two shards differ on a sampled version"});
}

std::string Summary::name_of(VehicleId vehicle) const {
  const std::string* name = find_in(names, vehicle);
  return name != nullptr ? *name : fmt::format("#{:016x}", raw(vehicle));
}

void write_summary(const std::filesystem::path& path, const Summary& summary) {
  const Bytes bytes = encode(SummaryFile{.checksum = digest_of(summary), .summary = summary});
  write_whole_output(path, std::string(bytes.begin(), bytes.end()));
}

Summary read_summary(const std::filesystem::path& path) {
  InputFile input(path);
  const std::string text = input.read_all(kMaxSummaryBytes);
  std::optional<SummaryFile> file = decode<SummaryFile>(Bytes(text.begin(), text.end()));
  if (!file || file->version != SummaryFile::kVersion || file->checksum != digest_of(file->summary))
    throw Error("{}: not a whole summary from this version of harborline", input.name());
  return std::move(file->summary);
}

}  // namespace harborline::check
