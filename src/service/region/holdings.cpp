#include "region/holdings.h"

#include "base/codec.h"
#include "region/rhythm.h"

namespace harborline::region {

// A date in the future may be a wrong one, which must not shut the vehicle out. It counts only for as long as
// a client may still be resending to this region what its last leader or holder had.
bool Held::overtook(WallTime measured, Now now) const {
  const bool believable = dossier.judged <= now.wall || now.mono - taken_in < kDeadline;
  return measured < dossier.judged && dossier.judged - measured <= kOldestReport && believable;
}

Held* Holdings::find(VehicleId vehicle) {
  const auto found = index_.find(vehicle);
  return found == index_.end() ? nullptr : found->second;
}

Held* Holdings::take_in(custody::Received received, Instant now) {
  changed_ = true;
  auto dossier = received.dossier.empty() ? trust::Dossier{} : trust::read_dossier(received.dossier);
  if (!dossier) {
    unreadable_[received.vehicle] = std::move(received.dossier);
    return nullptr;
  }
  const Stamp stamp = dossier->stamp();
  return index_[received.vehicle] =
             &(held_[received.vehicle] = {
                   .dossier = std::move(*dossier), .came_with = stamp, .taken_in = now, .last_report = now});
}

std::size_t Holdings::send_off(fusion::Engine& engine, custody::Custody& custody, Instant now) {
  std::size_t handed_off = 0;
  for (auto item = held_.begin(); item != held_.end();) {
    auto& [vehicle, held] = *item;
    if (!held.leaving_for && now - held.last_report < kParkAfter) {
      ++item;
      continue;
    }
    engine.close(vehicle);
    if (held.leaving_for) {
      custody.release(vehicle, trust::stored(held.dossier), *held.leaving_for, now);
      ++handed_off;
    } else {
      custody.park(vehicle, trust::stored(held.dossier), now);
    }
    index_.erase(vehicle);
    item = held_.erase(item);
    changed_ = true;
  }
  return handed_off;
}

void Holdings::save(Bytes& out) const {
  Writer writer(out);
  Bytes dossier;
  for (const auto& [vehicle, held] : held_) {
    dossier = trust::stored(held.dossier);
    writer(vehicle, dossier);
  }
  for (const auto& [vehicle, bytes] : unreadable_) writer(vehicle, bytes);
}

bool Holdings::restore(ByteView saved, Instant now) {
  Reader reader(saved);
  while (!reader.rest().empty()) {
    custody::Received received;
    reader(received.vehicle, received.dossier);
    if (received.dossier.empty()) return false;
    take_in(std::move(received), now);
  }
  return reader.ok();
}

}  // namespace harborline::region
