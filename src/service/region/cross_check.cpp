#include "region/cross_check.h"

#include "base/contains.h"
#include "custody/custody.h"
#include "region/keys.h"
#include "schema/message.h"
#include "trust/decisions.h"

namespace harborline::region {
namespace {

// Regions asked, and dossiers compared, in each round. More find a loss sooner, and add to the load
// just as a whole city starts.
constexpr std::size_t kAskedPerRound = 4;
constexpr std::size_t kComparedPerRound = 64;
// A city of more regions doesn't link every node to every other just because it is new. Its traffic soon
// shows transfers that a region has forgotten.
constexpr std::size_t kSmallCity = 16;
// The gap between repeats doubles. Shorter finds a loss sooner after a cut, and looks for a dead region
// more often.
constexpr Duration kFirstGap = 250ms;
constexpr Duration kLongestGap = 4s;
// A region is silent once it has been asked this often, which takes about 2 s. More keeps weight from a
// home's vehicles for longer after an accepted loss. Fewer takes it from more whose flag a slow region has
// cleared.
constexpr std::size_t kTriesOfSilence = 4;

std::vector<FlagOutcome> outcomes_in(const std::string& packed) {
  return decode<std::vector<FlagOutcome>>(schema::bytes_in(packed)).value_or(std::vector<FlagOutcome>{});
}

// The setting holds a flag only while it is on, and kOldSetting may mean the same.
bool is_lasting_hold(const FlagOutcome& outcome) {
  constexpr std::array kPassing{HoldCause::kNone, HoldCause::kSetting, HoldCause::kOldSetting};
  return outcome.kind == FlagEventKind::kConfirmed ||
         (outcome.kind == FlagEventKind::kHeld && !contains(kPassing, outcome.hold));
}

FlagOutcomes decisions_in(const State& state) {
  State decisions;
  for (const Table table : {Table::kClearance, Table::kOutcomes}) {
    const TableEntries entries = entries_of(state, table);
    decisions.insert(entries.begin(), entries.end());
  }
  return Archive(decisions).histories([](VehicleId /*vehicle*/) { return true; });
}

}  // namespace

pb::CrossCheckAnswer answer_for(RegionId home, std::size_t region_count, const Archive& archive) {
  pb::CrossCheckAnswer answer;
  const auto is_its = [&](VehicleId vehicle) { return custody::home_of(vehicle, region_count) == home; };
  for (const auto& [vehicle, outcomes] : archive.histories(is_its)) {
    pb::CrossCheckAnswer::Vehicle& entry = *answer.add_vehicles();
    entry.set_id(raw(vehicle));
    entry.set_outcomes(schema::field_of(encode(outcomes)));
  }
  return answer;
}

bool has_lost(const trust::Dossier& dossier, const pb::OnRecord& on_record) {
  const std::vector<FlagOutcome> outcomes = outcomes_in(on_record.outcomes());
  return std::ranges::any_of(outcomes, [&](const FlagOutcome& outcome) {
    if (!dossier.knows_of(outcome.key())) {
      if (!dossier.has_skipped_past(outcome.serial)) return true;
      // An operator has accepted its loss, but an open flag should have been put back.
      return on_record.is_whole() && is_raising(outcome) && !is_closed(outcome.key(), outcomes);
    }
    const auto own = std::ranges::find(dossier.open_flags, outcome.key(), &trust::OpenFlag::key);
    return own != dossier.open_flags.end() && is_lasting_hold(outcome) &&
           trust::is_less_firm(*own, {own->kind, outcome.kind == FlagEventKind::kConfirmed});
  });
}

CrossCheck::CrossCheck(RegionId self, std::size_t region_count, const Restart& restart, const State& state)
    : self_(self),
      region_count_(region_count),
      restarted_in_(restart.epoch),
      is_due_(decode<Epoch>(value_of(state, kCrossCheckedKey)).value_or(Epoch{}) < restart.epoch) {
  const auto vouch = state.lower_bound({Table::kVouch, raw(restart.epoch)});
  follows_vouch_ = is_due_ && vouch != state.end() && vouch->first.table == Table::kVouch;
  const auto later_vouch = state.upper_bound({Table::kVouch, raw(restart.epoch)});
  loss_is_accepted_ = later_vouch != state.end() && later_vouch->first.table == Table::kVouch;
  if (const ByteView loss = value_of(state, {Table::kAcceptedLoss});
      !std::ranges::equal(loss, value_of(state, kLossCheckedKey)))
    unchecked_loss_.assign(loss.begin(), loss.end());
  if (is_due_) decided_here_ = decisions_in(state);
  if (!restart.is_founding || region_count <= kSmallCity) begin_if_due();
}

bool CrossCheck::withholds(VehicleId vehicle) const {
  return is_open_ && !unchecked_loss_.empty() && custody::home_of(vehicle, region_count_) == self_ &&
         (!has_stopped_waiting_ || unsettled_.contains(vehicle));
}

void CrossCheck::note_raised(const FlagRecord& flag) {
  if (awaits_holders() && custody::home_of(flag.vehicle, region_count_) == self_)
    raised_.emplace(flag.vehicle, flag.key());
}

bool CrossCheck::were_raised_meanwhile(VehicleId vehicle, std::span<const trust::SeenFlag> flags) const {
  return !flags.empty() && std::ranges::all_of(flags, [&](const trust::SeenFlag& flag) {
    return raised_.contains({vehicle, flag.key});
  });
}

std::optional<RegionId> CrossCheck::silent_holder() const {
  return awaits_holders() && are_all_silent() ? std::optional(awaited_.begin()->first) : std::nullopt;
}

// Until they count as silent they are asked often enough, and more would end the wait for them too soon.
void CrossCheck::hurry(Instant now) {
  for (auto& [region, retry] : awaited_) {
    if (retry.tries >= kTriesOfSilence) retry.at = std::min(retry.at, now);
  }
}

bool CrossCheck::are_all_silent() const {
  return std::ranges::all_of(awaited_,
                             [](const auto& entry) { return entry.second.tries >= kTriesOfSilence; });
}

// Each home begins with the region after it, or a city that starts would all ask the same one at once.
void CrossCheck::begin_if_due() {
  if (!is_due_ || std::exchange(is_open_, true)) return;
  for (std::size_t step = 1; step < region_count_; ++step)
    awaited_[static_cast<RegionId>((raw(self_) + step) % region_count_)].at += Duration{step};
}

// The longest overdue come first, so that dead regions can't keep the rest from their turn.
template <class Id>
std::vector<Id> CrossCheck::take_due(absl::btree_map<Id, Retry>& retries, std::size_t most, Instant now) {
  std::vector<Id> due;
  for (const auto& [id, retry] : retries) {
    if (retry.at <= now) due.push_back(id);
  }
  std::ranges::stable_sort(due, {}, [&](Id id) { return retries.at(id).at; });
  due.resize(std::min(due.size(), most));
  for (const Id id : due) {
    Retry& retry = retries.at(id);
    retry.gap = std::clamp(2 * retry.gap, kFirstGap, kLongestGap);
    retry.at = now + retry.gap;
    ++retry.tries;
  }
  return due;
}

std::vector<RegionId> CrossCheck::regions_to_ask(Instant now) {
  // An accepted loss has given weight again, so a stuck region must not keep the others' flags from counting.
  if ((loss_is_accepted_ || !unchecked_loss_.empty()) && is_open_ && !has_stopped_waiting_ &&
      are_all_silent())
    stop_waiting();
  return take_due(awaited_, kAskedPerRound, now);
}

void CrossCheck::stop_waiting() {
  has_stopped_waiting_ = true;
  for (const auto& [vehicle, outcomes] : known_) unsettled_[vehicle] = {};
}

void CrossCheck::heard_from(RegionId region, Instant now) {
  if (const auto found = awaited_.find(region); found != awaited_.end())
    found->second = {.at = std::min(found->second.at, now), .tries = found->second.tries};
}

void CrossCheck::take_answer(RegionId from, const pb::CrossCheckAnswer& answer) {
  if (awaited_.erase(from) == 0) return;
  for (const pb::CrossCheckAnswer::Vehicle& entry : answer.vehicles()) {
    const VehicleId vehicle{entry.id()};
    known_.insert(decided_here_.extract(vehicle));
    std::ranges::copy(outcomes_in(entry.outcomes()), std::back_inserter(known_[vehicle]));
    unsettled_[vehicle] = {};
  }
  if (awaited_.empty()) stop_waiting();
}

pb::OnRecord CrossCheck::on_record(VehicleId vehicle) const {
  pb::OnRecord message;
  message.set_outcomes(schema::field_of(encode(known_.at(vehicle))));
  message.set_is_whole(has_stopped_waiting_);
  return message;
}

std::vector<pb::ForHolder> CrossCheck::comparisons_due(Instant now) {
  std::vector<pb::ForHolder> messages;
  for (const VehicleId vehicle : take_due(unsettled_, kComparedPerRound, now)) {
    messages.emplace_back().set_vehicle(raw(vehicle));
    *messages.back().mutable_on_record() = on_record(vehicle);
  }
  return messages;
}

void CrossCheck::settle(VehicleId vehicle, const pb::OnRecord& compared_with) {
  if (unsettled_.contains(vehicle) &&
      schema::serialize(compared_with) == schema::serialize(on_record(vehicle)))
    unsettled_.erase(vehicle);
}

void CrossCheck::prepare_commit(Changes& out) {
  if (!is_finished()) return;
  out.push_back({kCrossCheckedKey, encode(restarted_in_)});
  if (!unchecked_loss_.empty()) out.push_back({kLossCheckedKey, unchecked_loss_});
  *this = {};
}

}  // namespace harborline::region
