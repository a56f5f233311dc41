#include "host/permissions.h"

#include <fmt/format.h>

#include "base/codec.h"
#include "base/overloaded.h"
#include "cluster/revocations.h"
#include "host/peer_messages.h"
#include "region/region.pb.h"
#include "schema/message.h"

namespace harborline::host {
namespace {

// There is no default, so that a new request must be given its role.
cluster::Role role_for(const RequestBody& request) {
  using enum cluster::Role;
  return std::visit(Overloaded{
                        [](const AskStatus&) { return kViewer; },
                        [](const AskFlags&) { return kViewer; },
                        [](const AskRows&) { return kViewer; },
                        [](const OfferRows&) { return kAdministrator; },
                        [](const AskEvidence&) { return kViewer; },
                        [](const AskDossier&) { return kViewer; },
                        [](const Subscribe& wanted) { return wanted.reports ? kReviewer : kViewer; },
                        [](const ClearFlags&) { return kReviewer; },
                        [](const HoldFlag&) { return kReviewer; },
                        [](const AskRecords& ask) {
                          // They link a pseudonym to its vehicle.
                          if (ask.part == AskRecords::Part::kOriginals) return kReviewer;
                          return ask.part == AskRecords::Part::kAccesses ? kViewer : kAdministrator;
                        },
                        [](const Vouch&) { return kAdministrator; },
                        [](const RestartNode&) { return kAdministrator; },
                        [](const ClaimRestarts&) { return kAdministrator; },
                        [](const Erase&) { return kAdministrator; },
                        [](const ScrubFiles&) { return kAdministrator; },
                    },
                    request);
}

}  // namespace

std::optional<std::string> objection_to(const RequestBody& request, const wire::PublicKey& asker,
                                        const cluster::Cluster& cluster) {
  const cluster::Operator* person = cluster.operator_with(asker);
  if (person == nullptr) return "the cluster does not list this operator's key";
  if (const cluster::Role needed = role_for(request); person->role > needed) {
    return fmt::format("this takes the role of {}, and {} has that of {}",
                       cluster::kRoleNames.at(raw(needed)), person->name,
                       cluster::kRoleNames.at(raw(person->role)));
  }
  if (const auto* order = std::get_if<Erase>(&request);
      order != nullptr && !cluster::erased_in(cluster).contains(order->vehicle))
    return "the cluster's authority has not erased this vehicle";
  return std::nullopt;
}

bool allows_inquiry(ByteView envelope, const cluster::Cluster& cluster) {
  const auto parsed = schema::parse<region::pb::Envelope>(envelope);
  if (!parsed) return false;
  const region::pb::Inquiry& inquiry = parsed->for_holder().inquiry();
  const auto asker = decode<Asker>(schema::bytes_in(inquiry.return_address()));
  RequestBody request = AskDossier{};
  if (inquiry.has_order()) request = ClearFlags{};
  if (inquiry.strips()) request = Erase{.vehicle = VehicleId{parsed->for_holder().vehicle()}};
  return asker && !objection_to(request, asker->key, cluster);
}

}  // namespace harborline::host
