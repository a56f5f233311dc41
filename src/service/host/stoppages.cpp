#include "host/stoppages.h"

#include "model/unbound.h"
#include "trust/parameters.h"

namespace harborline::host {
namespace {

// Longer allows for slower senders with more contacts to try, and waits for more that have left.
constexpr Duration kVehicleReturnsWithin = 10s;
// Longer allows for slower links, and is later to believe that the last leader has gone.
constexpr Duration kMemberAnswersWithin = 500ms;
// More bounds the doubt round a busier region, and lengthens each answer.
constexpr std::size_t kMostTold = 64;

}  // namespace

void Stoppages::Account::note_range(float metres, Duration stands_for, Instant now) {
  if (metres >= range_m || now >= range_until)
    std::tie(range_m, range_until) = std::pair(metres, now + stands_for);
}

void Stoppages::Account::forget_those_that_left(Instant now) {
  absl::erase_if(vehicles,
                 [now](const auto& entry) { return now - entry.second.heard > kVehicleReturnsWithin; });
}

void Stoppages::note_unserved(RegionId region, const Identity& sender, const Report& report, const City& city,
                              Instant now) {
  float range_m = report.range_m;
  for (const Detection& object : report.objects) range_m = std::max(range_m, norm(object.offset));
  Account& account = unserved_[region];
  account.note_range(range_m, kVehicleReturnsWithin, now);
  if (sender.on_trial || is_unbound(sender.vehicle)) return;
  if (account.vehicles.size() == kMostTold) account.forget_those_that_left(now);
  if (account.vehicles.size() == kMostTold && !account.vehicles.contains(sender.vehicle)) {
    account.lacks_some_until = now + kVehicleReturnsWithin;
    return;
  }
  account.vehicles[sender.vehicle] = {city.plane().to_plane(report.position),
                                      std::abs(report.speed().value_or(trust::kFastestMps)), range_m, now};
}

void Stoppages::tell(peer::Route& route, Instant now) {
  Account& account = unserved_[static_cast<RegionId>(route.region())];
  account.forget_those_that_left(now);
  route.set_unserved_range_m(now < account.range_until ? account.range_m : 0);
  if (now < account.lacks_some_until) return;
  route.set_lists_unserved(true);
  for (const auto& [id, vehicle] : account.vehicles) {
    peer::Route::Unserved& told = *route.add_unserved();
    told.set_vehicle(raw(id));
    told.set_x(vehicle.place.x);
    told.set_y(vehicle.place.y);
    told.set_speed_mps(vehicle.speed_mps);
    told.set_range_m(vehicle.range_m);
    told.set_silent_us((now - vehicle.heard).count());
  }
}

void Stoppages::hear(const peer::Route& route, Instant now) {
  Account& account = told_[static_cast<RegionId>(route.region())];
  account.forget_those_that_left(now);
  if (!route.has_unserved_range_m()) {
    account.led_until = now + kMemberAnswersWithin;
    return;
  }
  account.note_range(route.unserved_range_m(), kMemberAnswersWithin, now);
  if (!route.lists_unserved()) account.lacks_some_until = now + kMemberAnswersWithin;
  for (const peer::Route::Unserved& told : route.unserved()) {
    const Vehicle vehicle{
        {told.x(), told.y()}, told.speed_mps(), told.range_m(), now - Duration{told.silent_us()}};
    Vehicle& known = account.vehicles.try_emplace(VehicleId{told.vehicle()}, vehicle).first->second;
    if (known.heard < vehicle.heard) known = vehicle;
  }
}

bool Stoppages::has_leader(RegionId region, Instant now) const {
  const auto found = told_.find(region);
  return found != told_.end() && now < found->second.led_until;
}

std::optional<fusion::Unserved> Stoppages::unserved_in(RegionId region, Instant now) const {
  const auto found = told_.find(region);
  if (found == told_.end() || now < found->second.led_until || now >= found->second.range_until)
    return std::nullopt;
  const Account& account = found->second;
  if (now < account.lacks_some_until) return fusion::Unserved{account.range_m};
  std::vector<fusion::Whereabouts> vehicles;
  for (const auto& [id, one] : account.vehicles)
    vehicles.push_back(fusion::Whereabouts::after(now - one.heard, one.place, one.speed_mps, one.range_m));
  return fusion::Unserved{account.range_m, std::move(vehicles)};
}

}  // namespace harborline::host
