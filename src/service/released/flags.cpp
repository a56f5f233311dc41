#include "released/flags.h"

#include "base/codec.h"

namespace harborline::released {
namespace {

// These layouts are frozen.
struct ReleasedSighting {
  ObjectClass kind{};
  Vec2 position;
  Size size;

  void fields(auto& io) { io(kind, position, size); }
};

struct ReleasedSample {
  Duration before_flag{};
  Vec2 standpoint;
  std::optional<ReleasedSighting> claimed;
  std::optional<ReleasedSighting> reference;
  std::vector<std::tuple<VehicleId, Vec2, bool>> witnesses;
  float sum = 0;
  float pair_score = 0;
  float trust = 0;

  void fields(auto& io) {
    io(before_flag, standpoint, claimed, reference, witnesses, sum, pair_score, trust);
  }
};

std::optional<Sighting> upgraded(const std::optional<ReleasedSighting>& old) {
  if (!old) return std::nullopt;
  return Sighting{old->kind, old->position, old->size};
}

EvidenceSample upgraded(const ReleasedSample& old) {
  EvidenceSample sample{.before_flag = old.before_flag,
                        .standpoint = old.standpoint,
                        .claimed = upgraded(old.claimed),
                        .reference = upgraded(old.reference),
                        .sum = old.sum,
                        .pair_score = old.pair_score,
                        .trust = old.trust};
  for (const auto& [vehicle, standpoint, saw] : old.witnesses)
    sample.witnesses.push_back({vehicle, standpoint, saw});
  return sample;
}

}  // namespace

std::optional<FlagEvidence> read_flag(ByteView value) {
  FlagEvidence evidence{.flag = {.hold = HoldCause::kUpgrade}};
  FlagRecord& flag = evidence.flag;
  std::vector<ReleasedSample> samples;
  Reader reader(value);
  reader(flag.vehicle, flag.serial, flag.time, flag.kind, flag.object, flag.position, flag.witnessed_by,
         samples);
  if (!reader.ok() || !reader.rest().empty()) return std::nullopt;
  for (const ReleasedSample& sample : samples) evidence.samples.push_back(upgraded(sample));
  return evidence;
}

std::optional<FlagEvent> read_clearance(ByteView value) {
  FlagEvent event{.kind = FlagEventKind::kCleared};
  Reader reader(value);
  reader(event.vehicle, event.serial, event.time, event.by, event.reason);
  if (!reader.ok() || !reader.rest().empty()) return std::nullopt;
  return event;
}

}  // namespace harborline::released
