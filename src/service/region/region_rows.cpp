// What a holder does about dossiers that may be old: it merges their rows, and puts them on probation.
#include "judge/flags.h"
#include "judge/merging.h"
#include "model/incarnation.h"
#include "region/keys.h"
#include "region/region.h"
#include "schema/message.h"

namespace harborline::region {
namespace {

// Counts can't tell, since the lost copy may have a decision of its own.
bool has_later_decision(const judge::Dossier& dossier, const judge::Dossier& lost) {
  return dossier.decisions.count > lost.decisions.count ||
         std::ranges::any_of(dossier.decisions.latest,
                             [&](std::uint64_t digest) { return !contains(lost.decisions.latest, digest); });
}

}  // namespace

// Custody sees to the dossiers that are parked here, and to those that it creates.
void Region::follow_doubt(const State& committed, Now now) {
  lacks_commits_ |= setup_.restart.awaits_panel;
  const ByteView doubt = value_of(committed, kDoubtKey);
  const bool is_new = !std::ranges::equal(doubt, value_of(committed, kProbationKey));
  if (is_new || (setup_.restart.epoch == setup_.epoch && !setup_.restart.is_founding))
    custody_.ask_homes_again(now.mono);
  if (is_new || lacks_commits_) custody_.doubt_pointers();
  for (const auto& [vehicle, resident] : holdings_.in_order()) {
    if (is_new) put_on_probation(vehicle, *resident, now);
    take_row(vehicle, *resident, now);
  }
  if (!is_new) return;
  custody_.amend_outboxes([&](ByteView stored) {
    std::optional<judge::Dossier> dossier = judge::read_dossier(stored);
    if (!dossier) return Bytes(stored.begin(), stored.end());
    judge::begin_probation(*dossier);
    judge::leap_version(now.wall, *dossier);
    return judge::stored(*dossier);
  });
  upgrade_.push_back({kProbationKey, Bytes(doubt.begin(), doubt.end())});
  sync_now_ = true;
  // The operator of a vouch or a restore needs no telling, and a restart by a majority has found no loss.
  const Epoch since = decode<Epoch>(doubt).value_or(Epoch{});
  const std::array expected{first_epoch_of(incarnation_of(since)), setup_.restart.by_majority};
  rollback_noted_ |= !committed.contains({Table::kVouch, raw(since)}) && !contains(expected, since);
}

void Region::follow_rows(Now now) {
  if (outlet_.rows().revision() == rows_revision_) return;
  rows_revision_ = outlet_.rows().revision();
  for (const auto& [vehicle, resident] : holdings_.in_order()) {
    take_row(vehicle, *resident, now);
    // Its row may be in a later page, so its probation counts from the last.
    const judge::Dossier& dossier = resident->dossier;
    if (outlet_.rows().is_filling() && dossier.may_be_old() && dossier.trust < kDownWeightedBelow)
      resident->amend().amend([own = resident] { own->dossier.trust = 0; });
  }
}

void Region::take_row(VehicleId vehicle, Resident& resident, Now now) {
  resident.quarantined |= setup_.restart.awaits_panel;
  if (resident.dossier.behind && outlet_.has_format_of_rows()) {
    resident.dossier.behind = false;
    put_on_probation(vehicle, resident, now);
  }
  const std::uint64_t version = resident.dossier.version;
  if (!judge::absorb(outlet_.rows().find(vehicle), resident.dossier)) return;
  resident.unsynced = sync_now_ = true;
  if (resident.dossier.version != version) void_stamp(vehicle, resident, now);
}

void Region::put_on_probation(VehicleId vehicle, Resident& resident, Now now) {
  // A flag that has been closed elsewhere is not held first.
  judge::absorb(outlet_.rows().find(vehicle), resident.dossier);
  for (judge::OpenFlag flag : resident.dossier.open_flags) {
    if (flag.held_until_cleared() || archive_.erased().contains(vehicle)) continue;
    flag.hold = HoldCause::kInterrupted;
    FlagEvent event = judge::event_of(vehicle, flag, FlagEventKind::kHeld);
    event.time = now.wall;
    archive_.add(std::move(event));
  }
  judge::begin_probation(resident.dossier);
  void_stamp(vehicle, resident, now);
}

// Someone knows of this version, which the dossier has lost.
void Region::fall_behind(VehicleId vehicle, Resident& resident, std::uint64_t later_version, Now now) {
  resident.dossier.version = std::max(resident.dossier.version, later_version);
  put_on_probation(vehicle, resident, now);
  resident.dossier.behind |= !outlet_.has_format_of_rows();
  rollback_noted_ = true;
}

// The vehicle has no weight until the changed dossier is committed, under a version that no lost copy had.
void Region::void_stamp(VehicleId vehicle, Resident& resident, Now now) {
  resident.dossier.version = std::max(resident.dossier.version, lowest_version_in(setup_.epoch));
  judge::leap_version(now.wall, resident.amend());
  resident.synced = resident.proposed = std::nullopt;
  panel_.expire_by(vehicle, lease_from_ + kTrustLease);
  sync_now_ = true;
}

bool Region::is_closed(const FlagRecord& flag) const {
  return holdings_.shows_closed(flag) || outlet_.rows().find(flag.vehicle).has_closed(flag.key());
}

std::set<VehicleId> Region::erased_since(WallTime time) const {
  std::set<VehicleId> erased = archive_.erased();
  for (const auto& [vehicle, erased_at] : readmitted_) {
    if (time < erased_at) erased.insert(vehicle);
  }
  return erased;
}

bool Region::merge_back(FlagEvidence evidence, Instant now) {
  const std::set<VehicleId> erased = erased_since(evidence.flag.time);
  if (erased.contains(evidence.flag.vehicle) || archive_.would_drop(evidence.flag)) return false;
  leave_out(erased, evidence);
  amend_archive(now).add(std::move(evidence));
  return true;
}

bool Region::merge_back(FlagEvent event, Instant now) {
  if (erased_since(event.time).contains(event.vehicle) || archive_.would_drop(event)) return false;
  amend_archive(now).add(std::move(event));
  return true;
}

// A flag's fall is the row's.
bool Region::merge_back(VehicleId vehicle, const judge::Dossier& lost, Now now) {
  if (!lost.open_flags.empty() || lost.stamp().trust >= judge::kNewcomerTrust) return false;
  pb::Envelope envelope;
  envelope.mutable_for_holder()->set_vehicle(raw(vehicle));
  pb::Fall& fall = *envelope.mutable_for_holder()->mutable_fall();
  fall.set_origin(raw(setup_.id));
  fall.set_dossier(schema::field_of(judge::stored(lost)));
  if (falls_taken_.contains({vehicle, fall.dossier()})) return false;
  wake(now.mono);
  pass_to_holder(envelope, std::nullopt, now);
  return true;
}

// With no fault, only an operator could have raised the trust faster than this. The fall comes again until
// the dossier that has it is synced.
void Region::take_fall(const pb::ForHolder& message, Resident& resident, Now now) {
  const VehicleId vehicle{message.vehicle()};
  const auto lost = judge::read_dossier(schema::bytes_in(message.fall().dossier()));
  judge::Dossier& dossier = resident.dossier;
  if (lost && !has_later_decision(dossier, *lost)) {
    const auto since_s = static_cast<float>(seconds(dossier.judged_at() - lost->judged_at()));
    const judge::Dossier most{.trust = lost->trust + judge::kTrustRisePerS * std::max(since_s, 0.0F)};
    if (most.stamp().trust < dossier.stamp().trust) {
      dossier.trust = most.trust;
      dossier.version = std::max(dossier.version, lost->version) + 1;
      void_stamp(vehicle, resident, now);
    }
  }
  const std::uint32_t origin = message.fall().origin();
  if (resident.synced != dossier.stamp() || origin >= setup_.city.region_count()) return;
  if (origin == raw(setup_.id)) return note_fall_taken(message);
  pb::Envelope reply;
  *reply.mutable_fall_taken() = message;
  post_.send(static_cast<RegionId>(origin), MessageKind::kCustody, reply, now);
}

void Region::note_fall_taken(const pb::ForHolder& message) {
  falls_taken_.emplace(VehicleId{message.vehicle()}, message.fall().dossier());
}

}  // namespace harborline::region
