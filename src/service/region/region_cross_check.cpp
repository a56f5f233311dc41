// A region's three parts in a cross-check: the home that asks, the archive that answers, and the holder.
#include "region/region.h"

namespace harborline::region {

void Region::continue_cross_check(Now now) {
  if (rollback_seen_) cross_check_.begin_if_due();
  for (const RegionId region : cross_check_.regions_to_ask(now.mono)) {
    pb::Envelope question;
    question.set_cross_check(true);
    post_.send(region, MessageKind::kCrossCheck, question, now);
  }
  for (pb::ForHolder& comparison : cross_check_.comparisons_due(now.mono)) {
    wake(now.mono);
    pb::Envelope envelope;
    *envelope.mutable_for_holder() = std::move(comparison);
    pass_to_holder(envelope, std::nullopt, now);
  }
  std::erase_if(withheld_, [this](VehicleId vehicle) {
    if (cross_check_.withholds(vehicle)) return false;
    if (Resident* resident = holdings_.find(vehicle)) resident->quarantined = false;
    return true;
  });
  if (cross_check_.is_finished()) wake(now.mono);
}

void Region::quarantine_until_checked(VehicleId vehicle, Resident& resident) {
  if (!cross_check_.withholds(vehicle)) return;
  resident.quarantined = true;
  withheld_.push_back(vehicle);
}

void Region::take_cross_check_mail(RegionId from, const pb::Envelope& envelope, Now now) {
  // A deposed leader's archive may lack the latest flags.
  if (envelope.has_cross_check() && has_majority(now.mono)) {
    pb::Envelope reply;
    pb::CrossCheckAnswer& answer = *reply.mutable_cross_check_answer();
    answer = answer_for(from, setup_.city.region_count(), archive_);
    *answer.mutable_settled() = custody_.settled_with(from);
    *answer.mutable_held() = custody_.claims_for(from);
    post_.send(from, MessageKind::kCustody, reply, now);
    cross_check_.heard_from(from, now.mono);
  } else if (envelope.has_cross_check_answer()) {
    const pb::CrossCheckAnswer& answer = envelope.cross_check_answer();
    if (custody_.catch_up_with(from, answer.settled(), now.mono)) {
      sync_now_ = true;
      rollback_noted_ |= !cross_check_.loss_is_accepted();
    }
    take_letter(from, answer.held(), now);
    cross_check_.take_answer(from, answer);
  } else if (envelope.has_compared()) {
    cross_check_.settle(VehicleId{envelope.compared().vehicle()}, envelope.compared().on_record());
  }
}

// One that is sound stays parked, so that a plain restart changes no record.
bool Region::parked_has_lost(VehicleId vehicle, const pb::OnRecord& on_record) const {
  const ByteView stored = custody_.parked(vehicle);
  auto dossier = stored.empty() ? trust::Dossier{} : trust::read_dossier(stored);
  if (!dossier) return false;
  if (dossier->behind) return true;
  holdings_.allow_for_loss(*dossier);
  return has_lost(*dossier, on_record);
}

// The home asks again until a dossier that has fallen behind is stored so. `held` is null for a sound one
// that is parked.
void Region::compare_with_record(const pb::ForHolder& message, Resident* resident, Now now) {
  if (resident != nullptr && has_lost(resident->dossier, message.on_record())) {
    if (!resident->dossier.behind) fall_behind(*resident, 0);
    if (resident->synced != resident->dossier.stamp()) return;
  }
  const VehicleId vehicle{message.vehicle()};
  const RegionId home = custody::home_of(vehicle, setup_.city.region_count());
  if (home == setup_.id) return cross_check_.settle(vehicle, message.on_record());
  pb::Envelope reply;
  *reply.mutable_compared() = message;
  post_.send(home, MessageKind::kCustody, reply, now);
}

}  // namespace harborline::region
