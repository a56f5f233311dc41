#include "cluster/unknown_fields.h"

#include <functional>
#include <map>

#include "city/plan_codec.h"
#include "schema/unknown_fields.h"

namespace harborline::cluster {
namespace {

using schema::unknown_fields_of;

template <class Entry>
using Entries = google::protobuf::RepeatedPtrField<Entry>;

template <class Entry>
void keep(const Entries<Entry>& earlier, Entries<Entry>& next, auto identity_of) {
  std::map<std::decay_t<std::invoke_result_t<decltype(identity_of), const Entry&>>, std::string> unknown;
  for (const Entry& entry : earlier) {
    if (std::string fields = unknown_fields_of(entry); !fields.empty())
      unknown[std::invoke(identity_of, entry)] = std::move(fields);
  }
  for (Entry& entry : next) {
    if (const auto found = unknown.find(std::invoke(identity_of, entry)); found != unknown.end())
      entry.MergeFromString(found->second);
  }
}

}  // namespace

void keep_unknown_fields(pb::Cluster earlier, pb::Cluster& next) {
  if (earlier.has_plan() &&
      to_message(from_message(earlier.plan())).SerializeAsString() == next.plan().SerializeAsString())
    *next.mutable_plan() = earlier.plan();
  keep(earlier.nodes(), *next.mutable_nodes(), &pb::Node::key);
  keep(earlier.operators(), *next.mutable_operators(), &pb::Operator::key);
  keep(earlier.gateways(), *next.mutable_gateways(), &pb::Gateway::key);
  keep(earlier.withdrawals(), *next.mutable_withdrawals(), &pb::Withdrawal::vehicle);
  keep(earlier.sole_keys(), *next.mutable_sole_keys(), &pb::VehicleKey::vehicle);
  keep(earlier.revoked_keys(), *next.mutable_revoked_keys(), &pb::VehicleKey::key);
  keep(earlier.dismissals(), *next.mutable_dismissals(), &pb::Dismissal::key);
  keep(earlier.history(), *next.mutable_history(), [](const pb::Act& act) {
    return std::tuple(act.version(), act.time_us(), act.kind(), act.subject());
  });
  for (int region = 0; region < std::min(earlier.placement_size(), next.placement_size()); ++region)
    next.mutable_placement(region)->MergeFromString(unknown_fields_of(earlier.placement(region)));
  // Finding a message's own fields copies it.
  earlier.clear_history();
  next.MergeFromString(unknown_fields_of(earlier));
}

}  // namespace harborline::cluster
