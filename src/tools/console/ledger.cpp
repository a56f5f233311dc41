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

bool waits_for_operator(const LedgerFlag& flag) {
  return (flag.state == FlagState::kHeld && flag.hold != HoldCause::kSetting) ||
         flag.state == FlagState::kConfirmed;
}

record::Firmness firmness_of(const LedgerFlag& flag) {
  const auto confirmed = flag.state == FlagState::kConfirmed ? judge::Confirmed::kYes : judge::Confirmed::kNo;
  return judge::OpenFlag{.hold = flag.hold, .confirmed = confirmed}.entry().firmness;
}

// A flag in a write that may never have been committed is none.
const record::Entry* entry_of(const LedgerFlag& flag, const record::Rows& rows) {
  const auto row = rows.find(flag.record.vehicle);
  const record::Entry* entry = row != rows.end() ? row->second.find(flag.record.key()) : nullptr;
  return entry != nullptr && entry->firmness != record::Firmness::kProposed ? entry : nullptr;
}

void take_entry(const record::Entry& entry, bool is_whole, LedgerFlag& flag) {
  const record::Firmness listed = firmness_of(flag);
  if (!entry.is_open()) {
    if (flag.is_closed() || entry.firmness < listed) return;
    // A row doesn't say how a flag was closed, but a held one has only one way.
    flag.state = listed > record::Firmness::kOpen ? FlagState::kCleared : FlagState::kClosed;
    flag.is_sure = is_whole || flag.state == FlagState::kCleared;
    return;
  }
  if (flag.is_closed()) {
    flag.state = FlagState::kOpen;
    flag.is_sure = false;
  }
  if (entry.hold != HoldCause::kNone && !waits_for_operator(flag)) {
    flag.state = FlagState::kHeld;
    flag.hold = entry.hold;
  }
  if (entry.firmness == record::Firmness::kConfirmed) flag.state = FlagState::kConfirmed;
}

void mark_shared_serials(std::vector<LedgerFlag>& flags) {
  std::map<std::pair<VehicleId, std::uint32_t>, int> counts;
  for (const LedgerFlag& flag : flags) ++counts[{flag.record.vehicle, flag.record.serial}];
  for (LedgerFlag& flag : flags) flag.shares_serial = counts[{flag.record.vehicle, flag.record.serial}] > 1;
}

// The setting holds a flag only while it is on.
void apply_setting(bool holds_all_flags, LedgerFlag& flag) {
  if (flag.state != FlagState::kOpen) return;
  flag.state = holds_all_flags ? FlagState::kHeld : FlagState::kOpen;
  flag.hold = holds_all_flags ? HoldCause::kSetting : HoldCause::kNone;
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

void take_state_from(const judge::Dossier& dossier, LedgerFlag& flag) {
  if (flag.is_sure) return;
  const bool waited_for_operator = waits_for_operator(flag);
  const auto open = std::ranges::find(dossier.open_flags, flag.record.key(), &judge::OpenFlag::key);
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
  if (open->confirmed == judge::Confirmed::kYes) flag.state = FlagState::kConfirmed;
  flag.is_sure = open->confirmed != judge::Confirmed::kPerhaps || flag.state == FlagState::kConfirmed;
}

std::vector<VehicleId> disputed_by(const record::Rows& rows, const Ledger& ledger) {
  std::set<VehicleId> vehicles;
  for (const LedgerFlag& flag : ledger.flags) {
    const record::Entry* entry = flag.is_closed() ? entry_of(flag, rows) : nullptr;
    if (entry != nullptr && entry->is_open()) vehicles.insert(flag.record.vehicle);
  }
  return {vehicles.begin(), vehicles.end()};
}

void take_rows(const record::Rows& rows, bool holds_all_flags, Ledger& ledger) {
  std::set<std::pair<VehicleId, FlagKey>> listed;
  for (const LedgerFlag& flag : ledger.flags) listed.emplace(flag.record.vehicle, flag.record.key());
  for (const auto& [vehicle, row] : rows) {
    for (const record::Entry& entry : row.entries()) {
      if (!entry.is_open() || entry.firmness == record::Firmness::kProposed ||
          listed.contains({vehicle, entry.key}))
        continue;
      ledger.flags.emplace_back(without_record(vehicle, entry.key)).is_sure = ledger.silent.empty();
    }
  }
  for (LedgerFlag& flag : ledger.flags) {
    if (const record::Entry* entry = entry_of(flag, rows)) take_entry(*entry, ledger.silent.empty(), flag);
    apply_setting(holds_all_flags, flag);
  }
  std::erase_if(ledger.flags, [](const LedgerFlag& flag) { return !flag.has_record && flag.is_closed(); });
  mark_shared_serials(ledger.flags);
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
    apply_setting(holds_all_flags, flag);
    flag.is_sure = flag.is_closed() || ledger.silent.empty();
    ledger.flags.push_back(std::move(flag));
  }
  mark_shared_serials(ledger.flags);
  std::ranges::stable_sort(ledger.flags, std::greater{},
                           [](const LedgerFlag& flag) { return flag.record.time; });
  return ledger;
}

}  // namespace harborline::console
