#include "console/ledger.h"

#include <algorithm>
#include <set>

#include "region/archive.h"

namespace harborline::console {
namespace {

// An event, or what is left of one.
struct Step {
  FlagEvent event;
  bool is_kept = true;

  // It stands for the flag's own record, which was erased.
  bool is_raising() const { return !is_kept && region::is_raising({event.serial, event.kind, event.hold}); }

  // Nodes date events, and their clocks may differ. Nothing follows a clear, and the first to reach a flag is
  // the one that reaches least far.
  std::uint64_t turn() const {
    return event.kind == FlagEventKind::kCleared ? std::uint64_t{event.serial} + 1 : 0;
  }
};

void apply(const Step& step, LedgerFlag& flag) {
  const FlagEvent& event = step.event;
  if (flag.is_closed() || step.is_raising()) return;
  if (event.kind == FlagEventKind::kWorkedOff && flag.state != FlagState::kOpen) return;
  if (step.is_kept) flag.history.push_back(event);
  if (event.closes()) {
    flag.state = event.kind == FlagEventKind::kCleared ? FlagState::kCleared : FlagState::kWorkedOff;
    return;
  }
  if (flag.state == FlagState::kOpen) flag.hold = event.hold;
  if (event.kind == FlagEventKind::kHeld && event.hold == HoldCause::kSetting) return;
  if (flag.state != FlagState::kConfirmed)
    flag.state = event.kind == FlagEventKind::kConfirmed ? FlagState::kConfirmed : FlagState::kHeld;
}

void add_steps(const FlagOutcomes& dropped, std::vector<Step>& steps) {
  for (const auto& [vehicle, outcomes] : dropped) {
    for (const auto& [serial, kind, hold, tag] : outcomes) {
      const std::uint32_t first = kind == FlagEventKind::kCleared ? 1 : serial;
      FlagEvent event{
          .vehicle = vehicle, .serial = serial, .kind = kind, .hold = hold, .first_serial = first};
      if (tag != FlagTag::kNone) event.flags = {{serial, tag}};
      steps.push_back({std::move(event), false});
    }
  }
}

LedgerFlag without_record(VehicleId vehicle, FlagKey key) {
  return {.record = {.vehicle = vehicle, .serial = key.serial, .tag = key.tag}, .has_record = false};
}

// A decision outlives the record of its flag, if they were made in different regions.
void add_subjects(const FlagEvent& event, std::map<std::pair<VehicleId, FlagKey>, LedgerFlag>& flags) {
  const auto next = flags.lower_bound({event.vehicle, {event.serial}});
  const bool has_serial =
      next != flags.end() && next->first.first == event.vehicle && next->first.second.serial == event.serial;
  for (const FlagKey key :
       event.flags.empty() && !has_serial ? std::vector{FlagKey{event.serial}} : event.flags)
    flags.try_emplace({event.vehicle, key}, without_record(event.vehicle, key));
}

}  // namespace

const LedgerFlag* Ledger::find(VehicleId vehicle, FlagKey key) const {
  const auto found = std::ranges::find_if(flags, [&](const LedgerFlag& flag) {
    return flag.record.vehicle == vehicle && flag.record.key() == key;
  });
  return found == flags.end() ? nullptr : &*found;
}

std::size_t Ledger::count(FlagState state) const {
  return std::ranges::count_if(flags,
                               [&](const LedgerFlag& flag) { return flag.is_sure && flag.state == state; });
}

std::size_t Ledger::open_count() const {
  return count(FlagState::kOpen) + count(FlagState::kHeld) + count(FlagState::kConfirmed);
}

void take_state_from(const trust::Dossier& dossier, LedgerFlag& flag) {
  if (flag.is_sure || dossier.behind) return;
  const bool waited_for_operator = flag.state != FlagState::kOpen && flag.hold != HoldCause::kSetting;
  const auto open = std::ranges::find(dossier.open_flags, flag.record.key(), &trust::OpenFlag::key);
  if (open == dossier.open_flags.end()) {
    // A dossier doesn't say how a flag was closed, but a held one has only one way.
    flag.is_sure = waited_for_operator && dossier.has_closed(flag.record.key());
    if (flag.is_sure) flag.state = FlagState::kCleared;
    return;
  }
  if (open->held_until_cleared() && !waited_for_operator) {
    flag.state = FlagState::kHeld;
    flag.hold = open->hold;
  }
  if (open->confirmed == trust::Confirmed::kYes) flag.state = FlagState::kConfirmed;
  flag.is_sure = open->confirmed != trust::Confirmed::kPerhaps || flag.state == FlagState::kConfirmed;
}

void add_unrecorded(VehicleId vehicle, const trust::Dossier& dossier, Ledger& ledger) {
  // In an erasure, a leader of 0.6.0 deletes a clear, though another keeps the flag's other outcomes.
  std::erase_if(ledger.flags, [&](const LedgerFlag& flag) {
    return flag.record.vehicle == vehicle && !flag.has_record && flag.history.empty() && !dossier.behind &&
           dossier.has_closed(flag.record.key());
  });
  for (const trust::OpenFlag& open : dossier.open_flags) {
    const LedgerFlag* listed = ledger.find(vehicle, open.key());
    if (listed != nullptr && listed->has_record) continue;
    LedgerFlag flag = listed != nullptr ? *listed : without_record(vehicle, open.key());
    if (listed != nullptr) ledger.flags.erase(ledger.flags.begin() + (listed - ledger.flags.data()));
    flag.hold = open.hold;
    if (open.held()) flag.state = FlagState::kHeld;
    if (open.confirmed == trust::Confirmed::kYes) flag.state = FlagState::kConfirmed;
    for (LedgerFlag& other : ledger.flags) {
      if (other.record.vehicle == vehicle && other.record.serial == open.serial)
        other.shares_serial = flag.shares_serial = true;
    }
    ledger.flags.push_back(std::move(flag));
  }
}

void leave_out(const std::set<VehicleId>& vehicles, Ledger& ledger) {
  const auto is_one = [&](VehicleId vehicle) { return vehicles.contains(vehicle); };
  std::erase_if(ledger.flags, [&](const LedgerFlag& flag) { return is_one(flag.record.vehicle); });
  std::erase_if(ledger.events, [&](const auto& stored) { return is_one(stored.second.vehicle); });
  for (LedgerFlag& flag : ledger.flags) std::erase_if(flag.record.witnessed_by, is_one);
}

Ledger join(const std::multimap<RegionId, host::RegionFlags>& regions, std::vector<RegionId> silent,
            bool holds_all_flags) {
  std::map<std::pair<VehicleId, FlagKey>, LedgerFlag> flags;
  std::map<std::tuple<WallTime, VehicleId, std::uint32_t, FlagEventKind, std::string_view, std::string_view>,
           std::pair<RegionId, FlagEvent>>
      events;
  std::set<std::pair<RegionId, Bytes>> vouches;
  std::vector<Step> steps;
  for (const auto& [region, stored] : regions) {
    add_steps(stored.outcomes, steps);
    for (const FlagRecord& flag : stored.flags) {
      flags[{flag.vehicle, flag.key()}] = {
          flag, region, flag.held() && flag.hold != HoldCause::kSetting ? FlagState::kHeld : FlagState::kOpen,
          flag.hold};
    }
    for (const FlagEvent& event : stored.events)
      events[{event.time, event.vehicle, event.serial, event.kind, event.by, event.reason}] = {region, event};
    for (const Bytes& vouch : stored.vouches) vouches.emplace(region, vouch);
  }

  Ledger ledger{.silent = std::move(silent)};
  for (const auto& [region, stored] : regions)
    ledger.in_force.insert(stored.in_force.begin(), stored.in_force.end());
  for (const auto& [region, bytes] : vouches) {
    if (auto vouch = replica::read_vouch(bytes)) ledger.vouches.emplace_back(region, std::move(*vouch));
  }
  for (auto& [order, stored] : events) {
    steps.push_back({stored.second});
    ledger.events.push_back(std::move(stored));
  }
  for (const Step& step : steps) {
    if (ledger.silent.empty() && !step.event.closes()) add_subjects(step.event, flags);
  }
  std::ranges::stable_sort(steps, {}, &Step::turn);
  for (const Step& step : steps) {
    const FlagEvent& event = step.event;
    const auto last = std::pair(event.vehicle, FlagKey{event.serial, FlagTag{UINT32_MAX}});
    for (auto flag = flags.lower_bound({event.vehicle, {event.first_serial}});
         flag != flags.end() && flag->first <= last; ++flag) {
      if (event.covers(flag->first.second)) apply(step, flag->second);
    }
  }
  for (auto& [id, flag] : flags) {
    if (!flag.has_record && flag.is_closed()) continue;
    if (LedgerFlag* before = ledger.flags.empty() ? nullptr : &ledger.flags.back();
        before != nullptr && before->record.vehicle == id.first && before->record.serial == id.second.serial)
      before->shares_serial = flag.shares_serial = true;
    // The setting holds a flag only while it is on.
    if (flag.state == FlagState::kOpen) {
      flag.state = holds_all_flags ? FlagState::kHeld : FlagState::kOpen;
      flag.hold = holds_all_flags ? HoldCause::kSetting : HoldCause::kNone;
    }
    flag.is_sure = flag.is_closed() || ledger.silent.empty();
    ledger.flags.push_back(std::move(flag));
  }
  std::ranges::stable_sort(ledger.flags, std::greater{},
                           [](const LedgerFlag& flag) { return flag.record.time; });
  return ledger;
}

}  // namespace harborline::console
