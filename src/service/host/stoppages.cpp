#include "host/stoppages.h"

namespace harborline::host {
namespace {

// Longer allows for slower senders with more contacts to try, and waits for more that have left.
constexpr Duration kVehicleReturnsWithin = 10s;
// Longer allows for slower links, and is later to believe that the last leader has gone.
constexpr Duration kMemberAnswersWithin = 500ms;

}  // namespace

void Stoppages::Account::note_range(float metres, Duration stands_for, Instant now) {
  if (metres >= range_m || now >= range_until)
    std::tie(range_m, range_until) = std::pair(metres, now + stands_for);
}

void Stoppages::note_unserved(RegionId region, const Report& report, Instant now) {
  float range_m = report.range_m;
  for (const Detection& object : report.objects) range_m = std::max(range_m, norm(object.offset));
  unserved_[region].note_range(range_m, kVehicleReturnsWithin, now);
}

void Stoppages::tell(peer::Route& route, Instant now) {
  Account& account = unserved_[static_cast<RegionId>(route.region())];
  route.set_unserved_range_m(now < account.range_until ? account.range_m : 0);
}

void Stoppages::hear(const peer::Route& route, Instant now) {
  Account& account = told_[static_cast<RegionId>(route.region())];
  if (!route.has_unserved_range_m()) {
    account.led_until = now + kMemberAnswersWithin;
    return;
  }
  account.note_range(route.unserved_range_m(), kMemberAnswersWithin, now);
}

bool Stoppages::has_leader(RegionId region, Instant now) const {
  const auto found = told_.find(region);
  return found != told_.end() && now < found->second.led_until;
}

std::optional<witnesses::Unserved> Stoppages::unserved_in(RegionId region, Instant now) const {
  const auto found = told_.find(region);
  if (found == told_.end() || now < found->second.led_until || now >= found->second.range_until)
    return std::nullopt;
  return witnesses::Unserved{found->second.range_m};
}

}  // namespace harborline::host
