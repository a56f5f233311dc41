#include "cluster/ending.h"

#include "base/codec.h"
#include "cluster/revocations.h"

namespace harborline::cluster {
namespace {

constexpr std::string_view kPurpose = "harborline incarnation ended";

}  // namespace

WallTime incarnation_began(const Cluster& cluster) {
  std::pair<std::uint64_t, WallTime> last{};
  for (const Act& act : cluster.history) {
    if (act.kind == kClusterRestored) last = std::max(last, {act.version, act.time});
  }
  return last.second;
}

void end_incarnations(Cluster& cluster) {
  cluster.endings.try_emplace(WallTime{});
  for (const Act& act : cluster.history) {
    if (act.kind == kClusterRestored) cluster.endings.try_emplace(act.time);
  }
}

void sign_endings(Cluster& cluster, const wire::SigningKey& authority) {
  for (auto& [began, signature] : cluster.endings) signature = authority.sign(kPurpose, encode(began));
}

bool is_ending_of(const Cluster& cluster, const wire::Signature& ending) {
  return wire::verify(cluster.authority, kPurpose, encode(incarnation_began(cluster)), ending);
}

}  // namespace harborline::cluster
