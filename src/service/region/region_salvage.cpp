// A region's two parts in a salvage: the leader that is given it, and the holder of each dossier.
#include "region/region.h"

namespace harborline::region {

bool Region::take_salvage(ByteView salvage, Instant now) {
  if (salvages_.take(salvage)) return true;
  wake(now);
  return false;
}

void Region::pass_on_salvage(Now now) {
  for (pb::Salvage::Part& part : salvages_.take_due()) {
    wake(now.mono);
    pb::Envelope envelope;
    pb::ForHolder& message = *envelope.mutable_for_holder();
    message.set_vehicle(part.vehicle());
    message.mutable_salvaged()->set_origin(raw(setup_.id));
    *message.mutable_salvaged()->mutable_part() = std::move(part);
    pass_to_holder(envelope, std::nullopt, now);
  }
}

// One that lacks nothing stays parked.
bool Region::parked_lacks(const pb::Salvage::Part& part) const {
  const ByteView stored = custody_.parked(VehicleId{part.vehicle()});
  auto dossier = stored.empty() ? trust::Dossier{} : trust::read_dossier(stored);
  return dossier && absorb(part, *dossier);
}

// The part comes again until the dossier that has it is synced. `resident` is null for a parked one that
// lacks nothing.
void Region::absorb_salvaged(const pb::Salvaged& salvaged, Resident* resident, Now now) {
  const pb::Salvage::Part& part = salvaged.part();
  if (resident != nullptr) {
    std::vector<FlagEvidence> flags = flags_new_to(resident->dossier, part);
    if (absorb(part, resident->dossier)) {
      resident->unsynced = sync_now_ = true;
      resident->last_report = now.mono;
      for (FlagEvidence& evidence : flags) {
        std::set<VehicleId> erased = archive_.erased();
        for (const auto& [vehicle, erased_at] : readmitted_) {
          if (evidence.flag.time < erased_at) erased.insert(vehicle);
        }
        leave_out(erased, evidence);
        if (!erased.contains(evidence.flag.vehicle)) archive_.add(std::move(evidence));
      }
    }
    if (resident->synced != resident->dossier.stamp()) return;
  }
  if (salvaged.origin() == raw(setup_.id)) return salvages_.settle(part);
  if (salvaged.origin() >= setup_.city.region_count()) return;
  pb::Envelope reply;
  *reply.mutable_absorbed() = part;
  reply.mutable_absorbed()->clear_flags();
  post_.send(static_cast<RegionId>(salvaged.origin()), MessageKind::kCustody, reply, now);
}

}  // namespace harborline::region
