// After a restart, a home that runs 0.7.0 asks every region what it has on record, and takes no clear until
// all have answered. This goes once no node can run that release.
#include "region/region.h"
#include "schema/message.h"

namespace harborline::region {

// False if the envelope is no part of that.
bool Region::answer_cross_check(RegionId from, const pb::Envelope& envelope, Now now) {
  pb::Envelope reply;
  if (envelope.for_holder().has_on_record()) {
    *reply.mutable_compared() = envelope.for_holder();
    const RegionId home = custody_.home(VehicleId{envelope.for_holder().vehicle()});
    if (home != setup_.id) post_.send(home, MessageKind::kCustody, reply, now);
    return true;
  }
  // A deposed leader's archive may lack the latest flags.
  if (!envelope.has_cross_check() || !has_majority(now.mono)) return false;
  pb::CrossCheckAnswer& answer = *reply.mutable_cross_check_answer();
  for (const auto& [vehicle, outcomes] :
       archive_.histories([&](VehicleId vehicle) { return custody_.home(vehicle) == from; })) {
    pb::CrossCheckAnswer::Vehicle& entry = *answer.add_vehicles();
    entry.set_id(raw(vehicle));
    entry.set_outcomes(schema::field_of(encode(outcomes)));
  }
  *answer.mutable_settled() = custody_.settled_with(from);
  *answer.mutable_held() = custody_.claims_for(from);
  post_.send(from, MessageKind::kCustody, reply, now);
  return true;
}

}  // namespace harborline::region
