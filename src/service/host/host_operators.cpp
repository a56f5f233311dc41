// A Host's answers to operators.
#define XXH_INLINE_ALL
#include <xxhash.h>

#include "base/error.h"
#include "base/overloaded.h"
#include "host/erasure.h"
#include "host/host.h"
#include "host/record_pages.h"
#include "host/signed_vouch.h"
#include "schema/stored_flags.h"

namespace harborline::host {
namespace {

// A rollback that left nothing to mend is still shown for this long, so that every shift learns of it.
constexpr Duration kAlarmLasts = 24h;

// Followers have little to say to each other, so an operator's question makes them try their links. The
// answer to the next question shows which of those work.
void greet_quiet_members(Context& context, const StatusReply& status) {
  std::set<NodeId> needless{context.self};
  for (const auto& [node, ago] : status.heard_ago) {
    if (ago < kHeardJustNow) needless.insert(node);
  }
  for (const replica::ReplicaStatus& replica : status.replicas) {
    if (replica.role != replica::Role::kFollower) continue;
    for (const NodeId member : replica.route.members) {
      if (needless.insert(member).second)
        context.send(member, replica.route.region, locate_message(context.lane), Delivery::kFleeting);
    }
  }
}

// A flag or an event changes only by losing an erased witness, so little of it stands for all. A count of
// changes would repeat after a restore.
std::uint64_t revision_of(const region::Archive& archive) {
  std::uint64_t revision = 0;
  const auto add = [&](auto... parts) {
    const std::array words{static_cast<std::uint64_t>(parts)...};
    revision = XXH3_64bits_withSeed(words.data(), sizeof(words), revision);
  };
  for (const VehicleId vehicle : archive.erased()) add(vehicle);
  for (const FlagRecord& flag : archive.flags())
    add(flag.vehicle, flag.serial, flag.time.time_since_epoch().count(), flag.witnessed_by.size());
  for (const FlagEvent& event : archive.events())
    add(event.vehicle, event.serial, event.time.time_since_epoch().count(), event.kind);
  for (const auto& [vehicle, outcomes] : archive.outcomes()) {
    for (const FlagOutcome& outcome : outcomes)
      add(vehicle, outcome.serial, outcome.kind, outcome.hold, outcome.tag);
  }
  return revision;
}

// A region that was restored may learn of an erasure only from a cluster file that comes later.
void leave_out(const std::set<VehicleId>& erased, RegionFlags& listed) {
  const auto is_erased = [&](VehicleId vehicle) { return erased.contains(vehicle); };
  const auto is_of_erased = [&](const auto& record) { return is_erased(record.vehicle); };
  std::erase_if(listed.flags, is_of_erased);
  std::erase_if(listed.events, is_of_erased);
  for (const VehicleId vehicle : erased) listed.outcomes.erase(vehicle);
  for (FlagRecord& flag : listed.flags) std::erase_if(flag.witnessed_by, is_erased);
}

}  // namespace

void Host::on_request(SessionId session, const std::string& operator_name, const OperatorRequest& request,
                      Now now) {
  now = clock_.correct(now);
  const Asker asker{context_.self, context_.lane.address(), session, request.id,
                    context_.cluster->key_of_operator(operator_name)};
  std::visit(Overloaded{
                 [&](const Subscribe& wanted) {
                   accesses_.subscribe(session, operator_name, wanted, now);
                   feed_.subscribe(session, request.id, wanted);
                   feed_.progress(session, vitals_.uptime(now.mono), now);
                   for (const auto& [region, leadership] : leaderships_)
                     leadership->publish_stored_flags(session);
                 },
                 [&](const AskStatus&) {
                   feed_.progress(session, vitals_.uptime(now.mono), now);
                   report_status(asker, now);
                 },
                 [&](const AskFlags& question) { report_flags(asker, question, now.mono); },
                 [&](const AskRows& question) { rows_.answer(asker, question); },
                 [&](const OfferRows& offer) { rows_.take(asker, offer, now.mono); },
                 [&](const AskEvidence& question) {
                   accesses_.note(question.region, operator_name, Access::Kind::kEvidence, now);
                   report_evidence(asker, question);
                 },
                 [&](const AskRecords& question) {
                   using enum AskRecords::Part;
                   accesses_.note(question.region, operator_name,
                                  question.part == kAccesses    ? Access::Kind::kAudit
                                  : question.part == kOriginals ? Access::Kind::kEvidence
                                                                : Access::Kind::kBackup,
                                  now);
                   if (!context_.lane.has(question.region)) return;
                   // A restore does not repeat the erasure of a vehicle that had been admitted again.
                   if (question.part != kAccesses && question.part != kOriginals &&
                       eraser_.is_behind_a_readmission(question.region, context_.cluster))
                     return feed_.reply(asker, Failed{"it has yet to finish erasing a vehicle"});
                   feed_.reply(asker, read_page(registers_, question, now.mono));
                 },
                 [&](const AskDossier& question) { inquire(asker, question.vehicle, std::nullopt, {}, now); },
                 [&](const ClearFlags& order) {
                   inquire(
                       asker, order.vehicle,
                       FlagEvent{order.vehicle, order.through_serial, now.wall, operator_name, order.reason},
                       order.seen, now);
                 },
                 [&](const HoldFlag& order) {
                   inquire(asker, order.vehicle,
                           FlagEvent{order.vehicle, order.serial, now.wall, operator_name, order.reason,
                                     order.confirm ? FlagEventKind::kConfirmed : FlagEventKind::kHeld,
                                     HoldCause::kOperator, order.serial},
                           order.seen, now);
                 },
                 [&](const RestartNode&) { feed_.reply(asker, Done{"restarting"}); },
                 [&](const Erase& order) { erase(asker, order, now); },
                 [](const ScrubFiles&) {},
                 [](const ClaimRestarts&) {},
                 [&](const Vouch& order) { vouch(asker, operator_name, order, now); },
             },
             request.body);
  follow_registers(now);
}

void Host::on_session_closed(SessionId session) {
  feed_.unsubscribe(session);
  accesses_.unsubscribe(session);
}

std::vector<Rollback> Host::rollbacks(WallTime now) const {
  std::vector<Rollback> found;
  for (const auto& [region, leadership] : leaderships_) {
    Rollback rollback{region, registers_.state(region).contains({Table::kLoss}),
                      leadership->region().rollback_seen()};
    if (rollback.seen && now - *rollback.seen > kAlarmLasts) rollback.seen.reset();
    for (const auto& [vehicle, held] : leadership->region().holdings().in_order()) {
      if (held->dossier.behind && !leadership->region().archive().erased().contains(vehicle))
        rollback.behind.push_back(vehicle);
    }
    if (rollback.lacks_commits || rollback.seen || !rollback.behind.empty())
      found.push_back(std::move(rollback));
  }
  return found;
}

void Host::report_status(const Asker& asker, Now now) {
  StatusReply status{context_.cluster->version, registers_.status(now.mono), {}, clock_.offset()};
  vitals_.describe(status, now.mono);
  status.rollbacks = rollbacks(now.wall);
  status.rows = rows_.summary();
  for (const auto& [region, leadership] : leaderships_) {
    if (leadership->region().has_majority(now.mono)) status.serving.push_back(region);
  }
  for (replica::ReplicaStatus& replica : status.replicas) {
    if (const auto cause = unservable_.find(replica.route.region); cause != unservable_.end())
      replica.trouble = cause->second;
    if (const Leadership* led = leadership_of(replica.route.region))
      replica.serves_nobody = led->serves_nobody(now.mono);
  }
  greet_quiet_members(context_, status);
  feed_.reply(asker, std::move(status));
}

void Host::report_flags(const Asker& asker, const AskFlags& question, Instant now) {
  FlagsReply reply;
  for (const auto& [region, leadership] : leaderships_) {
    const region::Archive& archive = leadership->region().archive();
    RegionFlags& flags =
        reply.regions.emplace_back(RegionFlags{.region = region, .revision = revision_of(archive)});
    const auto known = question.known.find(region);
    flags.unchanged = known != question.known.end() && known->second == flags.revision;
    if (!flags.unchanged) {
      flags.flags.assign(archive.flags().begin(), archive.flags().end());
      flags.events.assign(archive.events().begin(), archive.events().end());
      flags.outcomes = archive.outcomes();
      leave_out(archive.erased(), flags);
    }
    flags.in_force = registers_.parked_flags(region);
    for (const auto& [vehicle, held] : leadership->region().holdings().in_order()) {
      if (held->synced && held->synced->flags > 0) flags.in_force[vehicle] = held->synced->flags;
    }
    for (const VehicleId vehicle : archive.erased()) flags.in_force.erase(vehicle);
    flags.lacks_quorum = !leadership->region().has_majority(now);
    const State& state = registers_.state(region);
    for (auto item = state.lower_bound({Table::kVouch});
         item != state.end() && item->first.table == Table::kVouch; ++item) {
      flags.vouches.push_back(item->second);
    }
  }
  feed_.reply(asker, std::move(reply));
}

void Host::report_evidence(const Asker& asker, const AskEvidence& question) {
  if (!context_.lane.has(question.region)) return;
  Leadership* leadership = leadership_of(question.region);
  if (leadership == nullptr) return feed_.reply(asker, Failed{"this node does not lead the region"});
  // The register's state includes what is pending, and the archive says what is committed.
  const auto& flags = leadership->region().archive().flags();
  const bool committed = std::any_of(flags.begin(), flags.end(), [&](const FlagRecord& flag) {
    return flag.vehicle == question.vehicle && flag.key() == question.flag;
  });
  const State& state = registers_.state(question.region);
  const auto stored = state.find(region::Archive::flag_key(question.vehicle, question.flag));
  auto evidence =
      committed && stored != state.end() ? schema::read_flag(stored->first, stored->second) : std::nullopt;
  const std::set<VehicleId>& erased = leadership->region().archive().erased();
  if (erased.contains(question.vehicle)) evidence.reset();
  if (evidence) region::leave_out(erased, *evidence);
  feed_.reply(asker,
              evidence ? ReplyBody{std::move(*evidence)} : ReplyBody{Failed{"the region has no such flag"}});
}

void Host::inquire(const Asker& asker, VehicleId vehicle, const std::optional<FlagEvent>& order,
                   const judge::Seen& seen, Now now) {
  const RegionId home = custody::home_of(vehicle, context_.cluster->city->region_count());
  if (!context_.lane.has(home)) return;
  if (const auto fault = order ? fault_in_reason(order->reason) : std::nullopt) {
    return feed_.reply(asker, Failed{*fault});
  }
  router_.send(home, mail_message(kNoRegion, {}, region::inquiry(vehicle, encode(asker), order, seen)),
               Delivery::kOrdered, now.mono);
}

void Host::erase(const Asker& asker, const Erase& order, Now now) {
  const RegionId home = custody::home_of(order.vehicle, context_.cluster->city->region_count());
  if (!context_.lane.has(order.region == kNoRegion ? home : order.region)) return;
  if (order.region == kNoRegion) {
    router_.send(home, mail_message(kNoRegion, {}, region::order_to_strip(order.vehicle, encode(asker))),
                 Delivery::kOrdered, now.mono);
    return;
  }
  Leadership* leadership = leadership_of(order.region);
  if (leadership == nullptr) return feed_.reply(asker, Failed{"this node does not lead the region"});
  const State& state = registers_.state(order.region);
  Changes changes = erasure_of(order.vehicle, state);
  if (const auto dossier = judge::read_dossier(order.dossier); dossier && changes.empty())
    changes = erasure_of_outcomes(order.vehicle, state, *dossier);
  if (changes.empty() && !has_unstripped(order.vehicle, state)) return feed_.reply(asker, Done{});
  region::Archive& archive = leadership->region().amend_archive(now.mono);
  archive.carry(std::move(changes));
  archive.forget(order.vehicle);
  feed_.reply(asker, Failed{"the vehicle is still in its state"});
}

void Host::vouch(const Asker& asker, const std::string& operator_name, const Vouch& order, Now now) {
  if (!context_.lane.has(order.region)) return;
  if (const auto fault = fault_in_reason(order.reason)) return feed_.reply(asker, Failed{*fault});
  if (!is_signed(order, context_.cluster->key_of_operator(operator_name), context_.cluster->authority))
    return feed_.reply(asker, Failed{"the cluster's authority has not signed this vouch"});
  try {
    feed_.reply(asker,
                Done{registers_.vouch(order.region, operator_name, order.reason, now, order.is_forced)});
  } catch (const Error& error) {
    feed_.reply(asker, Failed{error.what()});
  }
}

}  // namespace harborline::host
