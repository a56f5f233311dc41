#include "region/tenures.h"

#include <absl/container/btree_map.h>

#include "region/keys.h"
#include "region/region.pb.h"
#include "schema/message.h"

namespace harborline::region {
namespace {

using Tenths = std::chrono::duration<std::int64_t, std::deci>;

// Longer writes less, and forgets more of the vehicles that have just come.
constexpr Duration kSaveTenuresEvery = 1s;

std::uint32_t in_tenths(Duration span) { return std::chrono::round<Tenths>(span).count(); }

pb::SavedTenures tenures_in(const State& state) {
  return schema::parse<pb::SavedTenures>(value_of(state, kTenuresKey)).value_or(pb::SavedTenures{});
}

}  // namespace

void Tenures::prepare_commit(fusion::Engine& engine, Instant now, Changes& out) {
  if (now < due_) return;
  due_ = now + kSaveTenuresEvery;
  absl::btree_map<VehicleId, pb::SavedTenures::Tenure> tenures;
  for (const auto& [vehicle, witness] : engine.witnesses().roll().all) {
    pb::SavedTenures::Tenure& tenure = tenures[vehicle];
    tenure.set_credit_ds(in_tenths(witness.credit));
    // The round itself has those that have fallen silent.
    if (!witness.has_voice || now > witness.overdue) continue;
    tenure.set_x_m(tracker::quantise<std::int32_t>(witness.member.place.x, 1));
    tenure.set_y_m(tracker::quantise<std::int32_t>(witness.member.place.y, 1));
  }
  for (const tracker::Slot slot : engine.tracks().in_id_order()) {
    const tracker::Track& track = engine.tracks()[slot];
    if (track.owned_until <= now) continue;
    tenures[track.owner].add_spots(raw(track.id));
    tenures[track.owner].add_spots(in_tenths(track.owned_until - now));
  }
  pb::SavedTenures saved;
  for (auto& [vehicle, tenure] : tenures) {
    tenure.set_vehicle(raw(vehicle));
    *saved.add_tenures() = std::move(tenure);
  }
  const Bytes bytes = schema::serialize(saved);
  if (std::exchange(saved_, bytes) != bytes) out.push_back({kTenuresKey, bytes});
}

void Tenures::restore(const State& committed, Duration age, fusion::Engine& engine, Instant now) {
  const pb::SavedTenures saved = tenures_in(committed);
  tracker::Tracks& tracks = engine.tracks();
  for (const pb::SavedTenures::Tenure& tenure : saved.tenures()) {
    const VehicleId vehicle{tenure.vehicle()};
    const witnesses::Witness awaited{
        .member = {.vehicle = vehicle,
                   .place = {static_cast<float>(tenure.x_m()), static_cast<float>(tenure.y_m())},
                   .silent = age,
                   .lost_word = tenure.has_x_m() ? witnesses::LostWord::kAny : witnesses::LostWord::kNone},
        .heard = now};
    // It may have been heard until the next save was due.
    engine.witnesses().roll().all.try_emplace(vehicle, awaited).first->second.credit =
        std::min(Tenths{tenure.credit_ds()} + witnesses::kCreditPerHeard * kSaveTenuresEvery,
                 witnesses::kRememberedFor);
    for (int index = 0; index + 1 < tenure.spots_size(); index += 2) {
      const tracker::Slot slot = tracks.find(ObjectId{tenure.spots(index)});
      if (slot == tracker::kNoSlot) continue;
      tracks[slot].owner = vehicle;
      tracks[slot].owned_until = now + Tenths{tenure.spots(index + 1)};
    }
  }
}

void Tenures::erase(VehicleId vehicle, const State& state, Changes& out) {
  pb::SavedTenures saved = tenures_in(state);
  const auto own = std::ranges::find(saved.tenures(), raw(vehicle), &pb::SavedTenures::Tenure::vehicle);
  if (own == saved.tenures().end()) return;
  saved.mutable_tenures()->erase(own);
  out.push_back({kTenuresKey, schema::serialize(saved)});
}

}  // namespace harborline::region
