#include "region/admission.h"

namespace harborline::region {
namespace {

// So many can excuse a thinned list among them by sending late. More overlooks a stall where few drive.
constexpr std::size_t kGroupsInAStall = 3;

}  // namespace

bool Admission::is_late_with_others(GroupId group, Instant now) {
  std::erase_if(late_, [&](const auto& last) {
    return last.first == group || now - last.second > intake::kOrderMemory;
  });
  if (late_.size() == kGroupsInAStall) late_.erase(late_.begin());
  late_.emplace_back(group, now);
  return late_.size() == kGroupsInAStall;
}

void Admission::forget_absent(Instant now) {
  absl::erase_if(visitors_, [now](const auto& entry) {
    return now - entry.second.order.last_admitted() > intake::kOrderMemory;
  });
}

}  // namespace harborline::region
