#include "wire/messages.h"

namespace harborline::wire {

std::uint32_t route_digest(const Route& route) {
  // FNV-1a. The epoch is left out, since steering doesn't depend on it.
  std::uint32_t digest = 0x811C9DC5;
  const auto add = [&](std::uint32_t value) { digest = (digest ^ value) * 0x01000193; };
  add(raw(route.region));
  add(route.leader ? raw(*route.leader) + 1 : 0);
  for (const NodeId member : route.members) add(raw(member));
  return digest == 0 ? 1 : digest;
}

}  // namespace harborline::wire
