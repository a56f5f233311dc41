#include "host/operator_messages.h"

#include <fmt/format.h>

#include "base/codec.h"
#include "base/overloaded.h"
#include "host/operator_messages.pb.h"
#include "schema/records.h"
#include "schema/report.h"

namespace harborline::host {
namespace {

using schema::bytes_in;
using schema::field_of;

void put_ids(const auto& ids, auto* out) {
  for (const auto id : ids) out->Add(raw(id));
}

template <class Id>
std::vector<Id> ids_in(const auto& numbers) {
  std::vector<Id> ids;
  for (const auto number : numbers) ids.push_back(static_cast<Id>(number));
  return ids;
}

RegionId region_in(const auto& message) { return static_cast<RegionId>(message.region()); }

void put(const Subscribe& wanted, operators::Subscribe* out) {
  put_ids(wanted.regions, out->mutable_regions());
  out->set_scenes(wanted.scenes);
  out->set_objects(wanted.objects);
  out->set_reports(wanted.reports);
  out->set_unbound_reports(wanted.unbound_reports);
  out->set_no_stored_events(wanted.no_stored_events);
  out->set_ground(wanted.ground);
  out->set_stored_since_us(schema::microseconds_of(wanted.stored_since));
  put_ids(wanted.makes, out->mutable_makes());
}

Subscribe subscription_in(const operators::Subscribe& message) {
  return {ids_in<RegionId>(message.regions()),
          message.scenes(),
          message.objects(),
          message.reports(),
          ids_in<MakeId>(message.makes()),
          schema::time_of(message.stored_since_us()),
          message.unbound_reports(),
          message.no_stored_events(),
          message.ground()};
}

struct Subject {
  RegionId region{};
  VehicleId vehicle{};
  std::uint32_t serial = 0;
  std::string reason;
  judge::Seen seen;
  FlagTag tag{};
};

void put(const Subject& subject, operators::Subject* out) {
  out->set_region(raw(subject.region));
  out->set_vehicle(raw(subject.vehicle));
  out->set_serial(subject.serial);
  out->set_reason(subject.reason);
  out->set_seen(field_of(encode(subject.seen)));
  out->set_tag(raw(subject.tag));
}

template <class Order>
std::optional<Order> order_in(const operators::Subject& message, auto... rest) {
  auto seen = decode<judge::Seen>(bytes_in(message.seen()));
  if (!seen) return std::nullopt;
  return Order{VehicleId{message.vehicle()}, message.serial(), message.reason(), rest..., std::move(*seen)};
}

void put(const replica::ReplicaStatus& replica, operators::Replica* out) {
  out->set_region(raw(replica.route.region));
  out->set_epoch(raw(replica.route.epoch));
  if (replica.route.leader) out->set_leader(raw(*replica.route.leader));
  put_ids(replica.route.members, out->mutable_members());
  out->set_role(raw(replica.role));
  out->set_sequence(replica.sequence);
  out->set_has_majority(replica.has_majority);
  out->set_blank(replica.blank);
  put_ids(replica.waiting_on, out->mutable_waiting_on());
  out->set_trouble(replica.trouble);
  out->set_disk_failed(replica.disk_failed);
  out->set_lacks_commits(replica.lacks_commits);
  out->set_serves_nobody(replica.serves_nobody);
  out->set_copy_epoch(raw(replica.copy_epoch));
  out->set_lacks_charter(replica.lacks_charter);
  out->set_vouched_in(raw(replica.vouched_in));
}

replica::ReplicaStatus replica_in(const operators::Replica& message) {
  const auto leader =
      message.has_leader() ? std::optional(static_cast<NodeId>(message.leader())) : std::nullopt;
  return {.route = {region_in(message), Epoch{message.epoch()}, leader, ids_in<NodeId>(message.members())},
          .role = schema::enum_of(message.role(), replica::Role::kRecovering),
          .sequence = message.sequence(),
          .has_majority = message.has_majority(),
          .blank = message.blank(),
          .waiting_on = ids_in<NodeId>(message.waiting_on()),
          .trouble = message.trouble(),
          .disk_failed = message.disk_failed(),
          .lacks_commits = message.lacks_commits(),
          .serves_nobody = message.serves_nobody(),
          .copy_epoch = Epoch{message.copy_epoch()},
          .lacks_charter = message.lacks_charter(),
          .vouched_in = Epoch{message.vouched_in()}};
}

void put(const StatusReply& status, operators::Status* out) {
  out->set_cluster_version(status.cluster_version);
  for (const replica::ReplicaStatus& replica : status.replicas) put(replica, out->add_replicas());
  put_ids(status.serving, out->mutable_serving());
  out->set_clock_offset_us(status.clock_offset.count());
  if (status.rows) {
    out->mutable_rows()->set_digest(status.rows->digest);
    out->mutable_rows()->set_count(status.rows->count);
    out->mutable_rows()->set_is_stored(status.rows->is_stored);
  }
  out->set_software(status.software);
  out->set_oldest_format(raw(status.formats.oldest));
  out->set_newest_format(raw(status.formats.newest));
  out->set_disk_failure(status.disk_failure);
  out->set_uptime_us(status.uptime.count());
  for (const Instant start : status.starts) out->add_starts_us(start.time_since_epoch().count());
  for (const auto& [node, ago] : status.heard_ago) {
    operators::Heard* heard = out->add_heard();
    heard->set_node(raw(node));
    heard->set_ago_us(ago.count());
  }
  for (const auto& [make, driving] : status.recent_driving) {
    operators::Driving* entry = out->add_recent_driving();
    entry->set_make(raw(make));
    entry->set_judged_us(driving.judged.count());
    entry->set_flagged(driving.flagged);
  }
  out->set_recent_reports(status.recent_reports);
  out->set_recent_null_trust(status.recent_null_trust);
  for (const Rollback& rollback : status.rollbacks) {
    operators::Rollback* entry = out->add_rollbacks();
    entry->set_region(raw(rollback.region));
    if (rollback.seen) entry->set_seen_us(schema::microseconds_of(*rollback.seen));
    put_ids(rollback.behind, entry->mutable_behind());
    entry->set_lacks_commits(rollback.lacks_commits);
  }
}

StatusReply status_in(const operators::Status& message) {
  StatusReply status{.cluster_version = message.cluster_version(),
                     .serving = ids_in<RegionId>(message.serving()),
                     .clock_offset = schema::duration_of(message.clock_offset_us()),
                     .software = message.software(),
                     .disk_failure = message.disk_failure(),
                     .uptime = schema::duration_of(message.uptime_us()),
                     .recent_reports = message.recent_reports(),
                     .recent_null_trust = message.recent_null_trust()};
  if (message.has_rows())
    status.rows = {message.rows().digest(), message.rows().count(), message.rows().is_stored()};
  status.formats = {static_cast<Format>(message.oldest_format()),
                    static_cast<Format>(message.newest_format())};
  for (const operators::Replica& replica : message.replicas()) status.replicas.push_back(replica_in(replica));
  for (const std::int64_t start : message.starts_us()) status.starts.emplace_back(Duration{start});
  for (const operators::Driving& entry : message.recent_driving())
    status.recent_driving[MakeId{entry.make()}] = {schema::duration_of(entry.judged_us()), entry.flagged()};
  for (const operators::Heard& heard : message.heard())
    status.heard_ago[static_cast<NodeId>(heard.node())] = schema::duration_of(heard.ago_us());
  for (const operators::Rollback& entry : message.rollbacks()) {
    const auto seen = entry.has_seen_us() ? std::optional(schema::time_of(entry.seen_us())) : std::nullopt;
    status.rollbacks.push_back(
        {region_in(entry), entry.lacks_commits(), seen, ids_in<VehicleId>(entry.behind())});
  }
  return status;
}

void put(const AskFlags& question, operators::AskFlags* out) {
  for (const auto& [region, revision] : question.known) (*out->mutable_known())[raw(region)] = revision;
}

AskFlags question_in(const operators::AskFlags& message) {
  AskFlags question;
  for (const auto& [region, revision] : message.known())
    question.known[static_cast<RegionId>(region)] = revision;
  return question;
}

void put(const FlagsReply& reply, operators::Flags* out) {
  for (const RegionFlags& stored : reply.regions) {
    operators::RegionFlags* region = out->add_regions();
    region->set_region(raw(stored.region));
    region->set_lacks_quorum(stored.lacks_quorum);
    region->set_revision(stored.revision);
    region->set_unchanged(stored.unchanged);
    for (const auto& [vehicle, count] : stored.in_force) (*region->mutable_in_force())[raw(vehicle)] = count;
    for (const FlagRecord& flag : stored.flags) *region->add_flags() = schema::to_message(flag);
    for (const FlagEvent& event : stored.events) *region->add_events() = schema::to_message(event);
    for (const Bytes& vouch : stored.vouches) region->add_vouches(field_of(vouch));
    for (const auto& [vehicle, outcomes] : stored.outcomes) {
      operators::Outcomes* entry = region->add_outcomes();
      entry->set_vehicle(raw(vehicle));
      entry->set_outcomes(field_of(encode(outcomes)));
    }
  }
}

std::optional<FlagsReply> flags_in(const operators::Flags& message) {
  FlagsReply reply;
  for (const operators::RegionFlags& region : message.regions()) {
    RegionFlags& stored = reply.regions.emplace_back(RegionFlags{.region = region_in(region),
                                                                 .lacks_quorum = region.lacks_quorum(),
                                                                 .revision = region.revision(),
                                                                 .unchanged = region.unchanged()});
    for (const auto& [vehicle, count] : region.in_force()) stored.in_force[VehicleId{vehicle}] = count;
    for (const auto& flag : region.flags()) stored.flags.push_back(schema::from_message(flag));
    for (const auto& event : region.events()) stored.events.push_back(schema::from_message(event));
    for (const std::string& vouch : region.vouches()) stored.vouches.emplace_back(vouch.begin(), vouch.end());
    for (const operators::Outcomes& entry : region.outcomes()) {
      auto outcomes = decode<std::vector<FlagOutcome>>(bytes_in(entry.outcomes()));
      if (!outcomes) return std::nullopt;
      stored.outcomes[VehicleId{entry.vehicle()}] = std::move(*outcomes);
    }
  }
  return reply;
}

void put(const DossierReply& reply, operators::Dossier* out) {
  out->set_holder(raw(reply.holder));
  out->set_dossier(field_of(reply.dossier));
}

DossierReply dossier_in(const operators::Dossier& message) {
  return {static_cast<RegionId>(message.holder()), Bytes(message.dossier().begin(), message.dossier().end())};
}

void put(const ArrivedReport& arrival, operators::ArrivedReport* out) {
  out->set_lane(raw(arrival.lane));
  out->set_number(arrival.number);
  out->set_arrived_us(schema::microseconds_of(arrival.arrived));
  out->set_sender(field_of(encode(arrival.sender)));
  schema::put_report(arrival.report, *out);
}

void put(const FeedProgress& progress, operators::FeedProgress* out) {
  out->set_lane(raw(progress.lane));
  out->set_started_us(progress.started.time_since_epoch().count());
  out->set_uptime_us(progress.uptime.count());
  out->set_reports(progress.reports);
  if (progress.time) out->set_time_us(schema::microseconds_of(*progress.time));
}

FeedProgress progress_in(const operators::FeedProgress& message) {
  return {static_cast<RegionId>(message.lane()), Instant{schema::duration_of(message.started_us())},
          schema::duration_of(message.uptime_us()), message.reports(),
          message.has_time_us() ? std::optional(schema::time_of(message.time_us())) : std::nullopt};
}

std::optional<ArrivedReport> arrival_in(const operators::ArrivedReport& message) {
  const auto sender = decode<Identity>(bytes_in(message.sender()));
  auto report = schema::report_in(message);
  if (!sender || !report) return std::nullopt;
  return ArrivedReport{static_cast<RegionId>(message.lane()), message.number(),
                       schema::time_of(message.arrived_us()), *sender, std::move(*report)};
}

void put(const AskRecords& question, operators::AskRecords* out) {
  out->set_region(raw(question.region));
  out->set_part(raw(question.part));
  out->set_first(question.first);
  out->set_last(question.last);
}

AskRecords question_in(const operators::AskRecords& message) {
  return {region_in(message), schema::enum_of(message.part(), AskRecords::Part::kArchiveKeys),
          message.first(), message.last()};
}

void put(const RecordPage& page, operators::RecordPage* out) {
  out->set_epoch(raw(page.epoch));
  out->set_read_at_us(page.read_at.time_since_epoch().count());
  out->set_committed_at_us(page.committed_at.time_since_epoch().count());
  out->set_entries(field_of(encode(page.entries)));
  if (page.next) out->set_next(*page.next);
}

std::optional<RecordPage> page_in(const operators::RecordPage& message) {
  auto entries = decode<decltype(RecordPage::entries)>(bytes_in(message.entries()));
  if (!entries) return std::nullopt;
  return RecordPage{Epoch{message.epoch()}, Instant{schema::duration_of(message.read_at_us())},
                    Instant{schema::duration_of(message.committed_at_us())}, std::move(*entries),
                    message.has_next() ? std::optional(message.next()) : std::nullopt};
}

void put(const RowsReply& reply, operators::Rows* out) {
  out->set_rows(field_of(record::pack(reply.rows)));
  if (reply.next) out->set_next(*reply.next);
  out->mutable_hashes()->Assign(reply.hashes.begin(), reply.hashes.end());
  put_ids(reply.unstored, out->mutable_unstored());
}

std::optional<RowsReply> rows_in(const operators::Rows& message) {
  auto rows = record::unpack_rows(bytes_in(message.rows()));
  if (!rows) return std::nullopt;
  return RowsReply{std::move(*rows), message.has_next() ? std::optional(message.next()) : std::nullopt,
                   ids_in<std::uint64_t>(message.hashes()), ids_in<VehicleId>(message.unstored())};
}

std::optional<decltype(OperatorRequest::body)> body_of(const operators::Request& message) {
  switch (message.body_case()) {
    case operators::Request::kSubscribe:
      return subscription_in(message.subscribe());
    case operators::Request::kAskStatus:
      if (message.has_claim_restarts()) return ClaimRestarts{message.claim_restarts()};
      return AskStatus{};
    case operators::Request::kRestartNode:
      return RestartNode{};
    case operators::Request::kErase:
      return Erase{VehicleId{message.erase().vehicle()}, region_in(message.erase()),
                   Bytes(message.erase().dossier().begin(), message.erase().dossier().end())};
    case operators::Request::kScrubFiles:
      return ScrubFiles{};
    case operators::Request::kAskRows:
      return AskRows{ids_in<std::uint64_t>(message.ask_rows().hashes()), message.ask_rows().first_slice()};
    case operators::Request::kOfferRows:
      if (auto rows = record::unpack_rows(bytes_in(message.offer_rows()))) return OfferRows{std::move(*rows)};
      break;
    case operators::Request::kAskFlags:
      return question_in(message.ask_flags());
    case operators::Request::kAskRecords:
      return question_in(message.ask_records());
    case operators::Request::kAskEvidence:
      return AskEvidence{region_in(message.ask_evidence()),
                         VehicleId{message.ask_evidence().vehicle()},
                         {message.ask_evidence().serial(), FlagTag{message.ask_evidence().tag()}}};
    case operators::Request::kAskDossier:
      return AskDossier{VehicleId{message.ask_dossier().vehicle()}};
    case operators::Request::kClearFlags:
      return order_in<ClearFlags>(message.clear_flags());
    case operators::Request::kHoldFlag:
      return order_in<HoldFlag>(message.hold_flag(), false);
    case operators::Request::kConfirmFlag:
      return order_in<HoldFlag>(message.confirm_flag(), true);
    case operators::Request::kVouch:
      return Vouch{region_in(message.vouch()), message.vouch().reason(),
                   Bytes(message.vouch().signature().begin(), message.vouch().signature().end()),
                   message.vouch().is_forced()};
    case operators::Request::BODY_NOT_SET:
      break;
  }
  return std::nullopt;
}

std::optional<decltype(OperatorReply::body)> body_of(const operators::Reply& message) {
  switch (message.body_case()) {
    case operators::Reply::kRecord:
      return schema::from_message(message.record());
    case operators::Reply::kStatus:
      return status_in(message.status());
    case operators::Reply::kFlags:
      return flags_in(message.flags());
    case operators::Reply::kEvidence:
      return schema::from_message(message.evidence());
    case operators::Reply::kDossier:
      return dossier_in(message.dossier());
    case operators::Reply::kReport:
      return arrival_in(message.report());
    case operators::Reply::kProgress:
      return progress_in(message.progress());
    case operators::Reply::kPage:
      return page_in(message.page());
    case operators::Reply::kRows:
      return rows_in(message.rows());
    case operators::Reply::kDone:
      return Done{message.done()};
    case operators::Reply::kFailed:
      return Failed{message.failed()};
    case operators::Reply::BODY_NOT_SET:
      break;
  }
  return std::nullopt;
}

}  // namespace

std::optional<std::string> fault_in_reason(const std::string& reason) {
  constexpr std::size_t kLongestReason = 2000;
  if (reason.find_first_not_of(" \t\r\n") == std::string::npos) return "a reason is required";
  if (reason.size() <= kLongestReason) return std::nullopt;
  return fmt::format("the reason has {} bytes, and the limit is {}", reason.size(), kLongestReason);
}

Bytes serialize_request(const OperatorRequest& request) {
  operators::Request out;
  out.set_id(request.id);
  std::visit(Overloaded{
                 [&](const Subscribe& wanted) { put(wanted, out.mutable_subscribe()); },
                 [&](const AskStatus&) { out.mutable_ask_status(); },
                 [&](const RestartNode&) { out.mutable_restart_node(); },
                 [&](const ClaimRestarts& claim) {
                   out.mutable_ask_status();
                   out.set_claim_restarts(claim.wanted);
                 },
                 [&](const Erase& order) {
                   put({order.region, order.vehicle}, out.mutable_erase());
                   out.mutable_erase()->set_dossier(field_of(order.dossier));
                 },
                 [&](const ScrubFiles&) { out.mutable_scrub_files(); },
                 [&](const AskRows& ask) {
                   out.mutable_ask_rows()->mutable_hashes()->Assign(ask.hashes.begin(), ask.hashes.end());
                   out.mutable_ask_rows()->set_first_slice(ask.first_slice);
                 },
                 [&](const OfferRows& offer) { out.set_offer_rows(field_of(record::pack(offer.rows))); },
                 [&](const AskFlags& question) { put(question, out.mutable_ask_flags()); },
                 [&](const AskRecords& question) { put(question, out.mutable_ask_records()); },
                 [&](const AskEvidence& ask) {
                   put({.region = ask.region,
                        .vehicle = ask.vehicle,
                        .serial = ask.flag.serial,
                        .tag = ask.flag.tag},
                       out.mutable_ask_evidence());
                 },
                 [&](const AskDossier& ask) { put({.vehicle = ask.vehicle}, out.mutable_ask_dossier()); },
                 [&](const ClearFlags& order) {
                   put({{}, order.vehicle, order.through_serial, order.reason, order.seen},
                       out.mutable_clear_flags());
                 },
                 [&](const HoldFlag& order) {
                   put({{}, order.vehicle, order.serial, order.reason, order.seen},
                       order.confirm ? out.mutable_confirm_flag() : out.mutable_hold_flag());
                 },
                 [&](const Vouch& order) {
                   put({.region = order.region, .reason = order.reason}, out.mutable_vouch());
                   out.mutable_vouch()->set_signature(field_of(order.signature));
                   out.mutable_vouch()->set_is_forced(order.is_forced);
                 },
             },
             request.body);
  return schema::serialize(out);
}

Bytes serialize_reply(const OperatorReply& reply) {
  operators::Reply out;
  out.set_id(reply.id);
  out.set_lanes(reply.lanes);
  std::visit(
      Overloaded{
          [&](const Record& record) { *out.mutable_record() = schema::to_feed_message(record); },
          [&](const StatusReply& status) { put(status, out.mutable_status()); },
          [&](const FlagsReply& flags) { put(flags, out.mutable_flags()); },
          [&](const FlagEvidence& evidence) { *out.mutable_evidence() = schema::to_message(evidence); },
          [&](const DossierReply& dossier) { put(dossier, out.mutable_dossier()); },
          [&](const ArrivedReport& arrival) { put(arrival, out.mutable_report()); },
          [&](const FeedProgress& progress) { put(progress, out.mutable_progress()); },
          [&](const RecordPage& page) { put(page, out.mutable_page()); },
          [&](const RowsReply& rows) { put(rows, out.mutable_rows()); },
          [&](const Done& done) { out.set_done(done.what); },
          [&](const Failed& failed) { out.set_failed(failed.cause); },
      },
      reply.body);
  return schema::serialize(out);
}

std::optional<OperatorRequest> parse_request(ByteView bytes) {
  const auto message = schema::parse<operators::Request>(bytes);
  auto body = message ? body_of(*message) : std::nullopt;
  if (!body) return std::nullopt;
  std::optional<OperatorRequest> request(std::in_place);
  request->id = message->id();
  request->body = std::move(*body);
  return request;
}

std::optional<OperatorReply> parse_reply(ByteView bytes) {
  const auto message = schema::parse<operators::Reply>(bytes);
  auto body = message ? body_of(*message) : std::nullopt;
  if (!body) return std::nullopt;
  return OperatorReply{message->id(), static_cast<std::uint16_t>(message->lanes()), std::move(*body)};
}

}  // namespace harborline::host
