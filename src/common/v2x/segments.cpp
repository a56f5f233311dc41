#include "v2x/segments.h"

#include <numeric>

#include "v2x/bits.h"
#include "v2x/parts.h"
#include "v2x/places.h"

namespace harborline::v2x {
namespace {

// At 10 Hz, an older list would be too late to use.
constexpr std::size_t kMostWaiting = 4;

// Returns whether the two positions are apart.
bool count_from(const cpm::ReferencePosition& reference, cpm::Payload& part) {
  const cpm::ReferencePosition& own = part.management.position;
  if (own.lat.value == reference.lat.value && own.lon.value == reference.lon.value) return false;
  const LatLon origin = place_at(reference.lat, reference.lon);
  const LatLon place = place_at(own.lat, own.lon);
  const Vec2 step = step_between(origin, place);
  const auto shift = [](cpm::Coordinate& coordinate, float metres) {
    coordinate.value = rounded(static_cast<float>(coordinate.value) + 100 * metres, -131072, 131071);
  };
  for (cpm::Container& container : part.containers) {
    auto* objects = std::get_if<cpm::Objects>(&container.content);
    if (objects == nullptr) continue;
    for (cpm::Object& object : objects->listed) {
      shift(object.position.x, step.x);
      shift(object.position.y, step.y);
    }
  }
  return are_apart(origin, place);
}

}  // namespace

std::optional<cpm::Payload> Segments::join(cpm::Payload part, std::size_t bytes) {
  const auto [count, number] = part.management.segment.value_or(cpm::Segmentation{});
  if (number > count) refuse("its segment's number is over the count");
  was_scattered_ = false;
  if (count == 1) return part;

  auto list = std::ranges::find(waiting_, part.management.time.value, &Waiting::time);
  if (list == waiting_.end()) {
    list = waiting_.insert(waiting_.end(), {part.management.time, decltype(Waiting::parts)(count)});
  }
  if (std::ssize(list->parts) != count) refuse("its segments disagree on their count");
  if (list->parts[number - 1]) return std::nullopt;
  list->parts[number - 1] = std::move(part);
  if (!std::ranges::all_of(list->parts, &std::optional<cpm::Payload>::has_value)) {
    list->bytes += bytes;
    keep_within_bounds();
    return std::nullopt;
  }

  auto parts = std::move(list->parts);
  waiting_.erase(list);
  cpm::Payload whole{parts.front()->management};
  for (auto& each : parts) {
    was_scattered_ |= count_from(whole.management.position, *each);
    std::ranges::move(each->containers, std::back_inserter(whole.containers));
  }
  return whole;
}

void Segments::keep_within_bounds() {
  const auto add_bytes = [](std::size_t sum, const Waiting& list) { return sum + list.bytes; };
  while (waiting_.size() > kMostWaiting ||
         std::accumulate(waiting_.begin(), waiting_.end(), std::size_t{}, add_bytes) > most_bytes_) {
    too_long_ += waiting_.size() == 1 ? 1 : 0;
    waiting_.pop_front();
    ++abandoned_;
  }
}

}  // namespace harborline::v2x
