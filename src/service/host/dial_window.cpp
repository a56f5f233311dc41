#include "host/dial_window.h"

#include <algorithm>

#include "replica/timing.h"

namespace harborline::host {
namespace {

// More gives new vehicles their trust sooner, and loads a slow network more.
constexpr std::ptrdiff_t kMostDialling = 4;
// A node that stays silent gives up its place. Sooner gets past dead ones faster, and dials more.
constexpr Duration kAwaitFor = 1s;
// It then needs no place for this long, or a few dead nodes would keep them all.
constexpr Duration kRememberFor = 60s;

}  // namespace

bool DialWindow::admit(NodeId node, Instant now) {
  if (driver_.has_link(node)) return true;
  const auto known = dialled_.find(node);
  if (known != dialled_.end() && now - known->second < kRememberFor) return true;
  if (now < closed_until_) return false;
  absl::erase_if(dialled_, [&](const auto& dial) {
    return now - dial.second >= kRememberFor || driver_.has_link(dial.first);
  });
  if (std::ranges::count_if(dialled_, [&](const auto& dial) { return now - dial.second < kAwaitFor; }) >=
      kMostDialling)
    return false;
  dialled_[node] = now;
  return true;
}

void DialWindow::make_way(Instant now) { closed_until_ = now + replica::kWarmUp; }

}  // namespace harborline::host
