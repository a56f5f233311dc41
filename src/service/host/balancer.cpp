#include "host/balancer.h"

#include <algorithm>
#include <span>
#include <tuple>
#include <utility>

namespace harborline::host {
namespace {

// A lane gives up a region that it leads once it has had no room for this many intervals. By then every other
// member that is full has said so. Fewer relieve it sooner, and may hand the region on twice.
constexpr int kIntervalsToShed = 2;
// It takes one back once it has had room to spare for this many. Fewer follow a crowd more closely, and flap.
constexpr int kIntervalsToTakeBack = 10;
// Outlasts two lost messages.
constexpr Duration kDeclinedFor = 3 * Balancer::kInterval + Balancer::kInterval / 2;

}  // namespace

std::vector<RegionId> Balancer::decide(std::vector<Seat> seats, std::size_t capacity) {
  // What the lane has comes before what it might be given, and its own regions before its guests.
  const auto priority = [this](const Seat& seat) {
    return std::tuple(seat.serves_crowd, !choices_[seat.region].declined, seat.leads, seat.is_home,
                      seat.vehicles);
  };
  std::ranges::stable_sort(seats, std::greater{}, priority);
  std::vector<RegionId> declined;
  std::size_t used = 0;
  led_.clear();
  std::set<RegionId> crowds_led;
  for (const Seat& seat : seats) {
    if (seat.leads) led_.insert(seat.region);
    if (seat.leads && seat.serves_crowd) crowds_led.insert(seat.region);
    Choice& choice = choices_[seat.region];
    const std::size_t weight = seat.serves_crowd ? capacity : seat.vehicles;
    const bool fits = used == 0 || used + weight <= (choice.declined ? capacity - capacity / 4 : capacity);
    if (fits && (seat.leads || seat.serves_crowd)) used += weight;
    choice.times_overruled = fits == choice.declined ? choice.times_overruled + 1 : 0;
    const int patience = choice.declined ? kIntervalsToTakeBack : seat.leads ? kIntervalsToShed : 1;
    if (choice.times_overruled >= patience) choice = {.declined = !choice.declined};
    if (choice.declined) declined.push_back(seat.region);
  }
  crowds_changed_ |= std::exchange(crowds_led_, crowds_led) != crowds_led;
  return declined;
}

bool Balancer::note_declined(NodeId node, RegionId region, Instant now) {
  return declined_.insert_or_assign({region, node}, now).second;
}

bool Balancer::refresh(Instant now) {
  const auto lapsed =
      std::erase_if(declined_, [now](const auto& word) { return now - word.second > kDeclinedFor; });
  return std::exchange(crowds_changed_, false) || lapsed > 0;
}

std::vector<NodeId> Balancer::order(RegionId region, std::vector<NodeId> preferred,
                                    std::size_t members) const {
  if (members == 0) return preferred;
  // Handing a crowd back would cost its vehicles as much as the fault that moved it.
  const bool stays = crowds_led_.contains(region) ||
                     (led_.contains(region) && declined_.contains({region, preferred.front()}));
  const auto rank = [&](NodeId node) {
    return std::pair(declined_.contains({region, node}), !(stays && node == self_));
  };
  std::ranges::stable_sort(std::span(preferred).first(members), {}, rank);
  return preferred;
}

}  // namespace harborline::host
