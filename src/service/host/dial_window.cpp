#include "host/dial_window.h"

#include <algorithm>
#include <array>

namespace harborline::host {
namespace {

struct Limit {
  // More gives new vehicles their trust, and finds dead leaders' heirs, sooner. It loads a slow network more.
  std::ptrdiff_t dials = 0;
  // A node that stays silent this long gives up its place. Sooner gets past dead ones faster, and dials more.
  Duration awaited{};
};
constexpr std::array<Limit, 3> kLimits{{{4, 1s}, {6, 4s}, {12, 4s}}};  // By purpose.
// A silent node needs no place for this long, or a few dead ones would keep them all.
constexpr Duration kRememberFor = 60s;

}  // namespace

bool DialWindow::admit(NodeId node, Purpose purpose, Instant now) {
  if (driver_.has_link(node)) return true;
  const auto known = dialled_.find(node);
  if (known != dialled_.end() && now - known->second < kRememberFor) return true;
  absl::erase_if(dialled_, [&](const auto& dial) {
    return now - dial.second >= kRememberFor || driver_.has_link(dial.first);
  });
  const Limit& limit = kLimits.at(raw(purpose));
  if (std::ranges::count_if(dialled_, [&](const auto& dial) { return now - dial.second < limit.awaited; }) >=
      limit.dials)
    return false;
  dialled_[node] = now;
  return true;
}

}  // namespace harborline::host
