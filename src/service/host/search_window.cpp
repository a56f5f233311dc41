#include "host/search_window.h"

#include <algorithm>

namespace harborline::host {
namespace {

// More finds many dead leaders' successors sooner, and dials more on a slow network.
constexpr std::ptrdiff_t kMostAwaited = 12;
// Spares seldom have an answer, so they must leave room for members.
constexpr std::ptrdiff_t kMostAwaitedForASpare = 6;
// A node that stays silent gives up its place. Sooner gets past dead ones faster, and dials more.
constexpr Duration kAwaitFor = 4s;
// Until its idle link may have closed, asking a node again costs no new one.
constexpr Duration kRememberFor = 60s;

}  // namespace

bool SearchWindow::admit(NodeId node, Rank rank, Instant now) {
  const auto known = first_asked_.find(node);
  if (known != first_asked_.end() && now - known->second < kRememberFor) return true;
  const auto awaited =
      std::ranges::count_if(first_asked_, [&](const auto& asked) { return now - asked.second < kAwaitFor; });
  if (awaited >= (rank == Rank::kSpare ? kMostAwaitedForASpare : kMostAwaited)) return false;
  absl::erase_if(first_asked_, [&](const auto& asked) { return now - asked.second >= kRememberFor; });
  first_asked_[node] = now;
  return true;
}

}  // namespace harborline::host
