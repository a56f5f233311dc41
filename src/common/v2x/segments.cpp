#include "v2x/segments.h"

#include "v2x/bits.h"

namespace harborline::v2x {
namespace {

// At 10 Hz, an older list would be too late to use.
constexpr std::size_t kMostWaiting = 4;

}  // namespace

std::optional<cpm::Payload> Segments::join(cpm::Payload part) {
  const auto [count, number] = part.management.segment.value_or(cpm::Segmentation{});
  if (number > count) refuse("its segment's number is over the count");
  if (count == 1) return part;

  auto list = std::ranges::find(waiting_, part.management.time.value, &Waiting::time);
  if (list == waiting_.end()) {
    if (waiting_.size() == kMostWaiting) {
      waiting_.pop_front();
      ++abandoned_;
    }
    list = waiting_.insert(waiting_.end(), {part.management.time, decltype(Waiting::parts)(count)});
  }
  if (std::ssize(list->parts) != count) refuse("its segments disagree on their count");
  list->parts[number - 1] = std::move(part);
  if (!std::ranges::all_of(list->parts, &std::optional<cpm::Payload>::has_value)) return std::nullopt;

  cpm::Payload whole{list->parts.front()->management};
  for (auto& each : list->parts) std::ranges::move(each->containers, std::back_inserter(whole.containers));
  waiting_.erase(list);
  return whole;
}

}  // namespace harborline::v2x
