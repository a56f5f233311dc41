#include "console/erasures.h"

#include <absl/strings/str_split.h>

#include "base/names.h"
#include "cluster/revocations.h"
#include "console/flag_id.h"

namespace harborline::console {

Erasures::Erasures(const cluster::Cluster& cluster) {
  for (const cluster::Erasure& erasure : cluster::erasures_in(cluster)) {
    before_[erasure.vehicle] = erasure.before;
    revision_ += erasure.version;
  }
}

bool Erasures::covers(VehicleId vehicle, WallTime time) const {
  const auto erasure = before_.find(vehicle);
  return erasure != before_.end() && time <= erasure->second;
}

bool Erasures::is_named_in(std::string_view text) const {
  std::vector<std::string> parts = absl::StrSplit(std::string(text), ' ', absl::SkipEmpty());
  parts.emplace_back(text);
  const auto is_name = [this](const std::string& name) {
    return covers(vehicle_id(name)) || covers(vehicle_id(composed(name))) || covers(vehicle_id(folded(name)));
  };
  return std::ranges::any_of(parts, [&](const std::string& part) {
    const auto flag = parse_flag_id(part);
    return is_name(part) || (flag && is_name(flag->name));
  });
}

void Erasures::mask(SceneRecord& record) const {
  std::erase_if(record.vehicles,
                [&](const Contributor& each) { return covers(each.vehicle, record.scene.time); });
}

void Erasures::mask(Ledger& ledger) const {
  const auto is_erased = [this](const FlagEvent& event) { return covers(event.vehicle, event.time); };
  for (LedgerFlag& flag : ledger.flags) {
    FlagRecord& record = flag.record;
    std::erase_if(record.witnessed_by, [&](VehicleId witness) { return covers(witness, record.time); });
    std::erase_if(flag.history, is_erased);
    if (!covers(record.vehicle, record.time)) continue;
    record = {.vehicle = record.vehicle, .serial = record.serial, .tag = record.tag};
    flag.has_record = false;
  }
  std::erase_if(ledger.flags, [&](const LedgerFlag& flag) {
    return flag.is_closed() && covers(flag.record.vehicle, flag.record.time);
  });
  std::erase_if(ledger.events, [&](const auto& stored) { return is_erased(stored.second); });
}

}  // namespace harborline::console
