// A region that is rolled back forgets the dossiers that came to it, and may have had the only copy. A home
// takes one for lost only once every region has said twice that it has none, and has had none in between.
// There was then a moment when it was nowhere, so a dossier that is on the move is never taken for lost.
#include "custody/custody.h"

namespace harborline::custody {

void Custody::search_for(VehicleId vehicle, Instant now) {
  const auto record = homes_.find(vehicle);
  if (record == homes_.end() || !record->second.has_holder() || !is_peer(record->second.holder())) return;
  searches_.try_emplace(vehicle, Search{.id = static_cast<std::uint64_t>(now.time_since_epoch().count()),
                                        .hop = record->second.hop(),
                                        .awaited = {static_cast<RegionId>(record->second.holder())},
                                        .ask_at = now + kSearchAfter,
                                        .ends_at = now + kSearchStageLasts});
}

bool Custody::has_any_copy(VehicleId vehicle) const {
  return residents_.contains(vehicle) ||
         std::ranges::any_of(busy_, [&](RegionId peer) { return channels_.at(peer).carries(vehicle); });
}

void Custody::continue_searches(Instant now) {
  absl::erase_if(watches_,
                 [now](const auto& entry) { return now - entry.second.since > 3 * kSearchStageLasts; });
  absl::erase_if(searches_, [&](const auto& entry) {
    return now >= entry.second.ends_at || homes_.at(entry.first).hop() != entry.second.hop;
  });
  std::map<RegionId, pb::Search> due;
  for (auto& [vehicle, search] : searches_) {
    if (now < search.ask_at) continue;
    search.ask_at = now + kSearchAfter;
    for (const RegionId region : search.awaited) {
      pb::Search::Sought& sought = *due[region].add_sought();
      sought.set_vehicle(raw(vehicle));
      sought.set_search(search.id);
      sought.set_stage(search.stage);
    }
  }
  for (auto& [to, search] : due) *letters_.emplace_back(Letter{to}).body.mutable_search() = std::move(search);
}

// The answer waits for a commit, which a deposed leader never makes.
void Custody::on_search(RegionId from, const pb::Search::Sought& sought, Instant now) {
  const VehicleId vehicle{sought.vehicle()};
  if (home(vehicle) != from || has_any_copy(vehicle)) return;
  Watch& watch = watches_[vehicle];
  if (watch.search != sought.search() && sought.stage() != Search::kConfirming)
    watch = {sought.search(), now};
  if (watch.search == sought.search() && watch.has_come) return;
  pb::Search::Sought& answer = *open_.absent[from].add_sought() = sought;
  if (watch.search != sought.search()) answer.set_stage(Search::kUnwatched);
}

void Custody::ask_all(Search& search, Search::Stage stage, Instant now) const {
  search.stage = stage;
  search.ask_at = now;
  search.ends_at = now + kSearchStageLasts;
  for (std::size_t region = 0; region < region_count_; ++region) {
    if (is_peer(region)) search.awaited.insert(static_cast<RegionId>(region));
  }
}

void Custody::on_absent(RegionId from, const pb::Search::Sought& sought, Instant now) {
  const VehicleId vehicle{sought.vehicle()};
  const auto found = searches_.find(vehicle);
  if (found == searches_.end()) return;
  Search& search = found->second;
  if (sought.search() != search.id) return;
  if (sought.stage() == Search::kUnwatched) {
    ++search.id;
    return ask_all(search, Search::kEverywhere, now);
  }
  if (sought.stage() != search.stage) return;
  search.awaited.erase(from);
  if (!search.awaited.empty()) return;

  pb::Home& record = homes_.at(vehicle);
  if (record.hop() != search.hop || has_any_copy(vehicle)) {
    searches_.erase(found);
  } else if (search.stage != Search::kConfirming) {
    ask_all(search, search.stage == Search::kAtHolder ? Search::kEverywhere : Search::kConfirming, now);
  } else {
    searches_.erase(found);
    note_rollback().behind.emplace_back(vehicle, record.flagged_version());
    note_rollback().lost.push_back(take_up(vehicle));
  }
}

}  // namespace harborline::custody
