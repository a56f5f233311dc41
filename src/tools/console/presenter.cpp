#include "console/presenter.h"

#include <fmt/format.h>

#include "base/compass.h"
#include "cluster/cluster_codec.h"
#include "cluster/makes.h"
#include "console/flag_id.h"
#include "judge/sensor_model_file.h"

namespace harborline::console {
namespace {

// A float would otherwise print with a double's worth of noise.
double rounded(double value, double scale = 1e4) { return std::round(value * scale) / scale; }

Json text_or_null(const std::string& text) { return text.empty() ? Json() : Json(text); }

Json explanation_of(HoldCause cause) {
  constexpr std::array kExplanations{"",
                                     "it has disagreed with its witnesses for ten seconds in all",
                                     "a fault cut the episode short",
                                     "the vehicle's history is unlike an honest one's of its make",
                                     "an operator said so",
                                     "the cluster was set to hold every flag",
                                     "it was raised by a version that held every flag",
                                     "the cluster is set to hold every flag"};
  static_assert(kExplanations.size() == raw(HoldCause::kLast) + 1);
  return text_or_null(kExplanations[raw(cause)]);
}

// A rule's reason is the cause of its hold.
Json event_of(const FlagEvent& event) {
  return {{"event", name_of(event.kind)},
          {"t", unix_seconds(event.time)},
          {"by", text_or_null(event.by)},
          {"reason", event.by.empty() ? explanation_of(event.hold) : Json(event.reason)}};
}

// Its time, operator and reason are null once the event is no longer kept.
Json clearance_of(const LedgerFlag& flag) {
  if (flag.state != FlagState::kCleared) return nullptr;
  if (const FlagEvent* event = flag.closing()) return event_of(*event);
  return {{"event", name_of(FlagEventKind::kCleared)}, {"t", nullptr}, {"by", nullptr}, {"reason", nullptr}};
}

// The witnessed agreement that its last flag still needs. Null if it has none, or one that is held.
// The dossier learns that the setting has changed only when its vehicle is next judged.
bool is_held(const judge::Dossier& dossier, bool holds_all) {
  return std::ranges::any_of(dossier.open_flags, [&](const judge::OpenFlag& flag) {
    return holds_all || flag.held_until_cleared();
  });
}

Json time_to_work_off(const judge::Dossier& dossier, bool holds_all) {
  if (dossier.open_flags.empty() || is_held(dossier, holds_all)) return nullptr;
  return std::round(judge::kWorkOffS -
                    std::ranges::min(dossier.open_flags, {}, &judge::OpenFlag::agreed_s).agreed_s);
}

// One for each operator, kind and minute, however many regions have noted it.
void add_rows_of_accesses(const Ledger& ledger, std::multimap<WallTime, Json>& rows) {
  constexpr std::array kTypes{"recording", "evidence_read", "audit_exported", "backup", "access"};
  std::map<std::tuple<std::int64_t, std::string, host::Access::Kind>, std::map<RegionId, WallTime>> acts;
  for (const auto& [region, access] : ledger.accesses)
    acts[{access.time.time_since_epoch() / 1min, access.by, access.kind}][region] = access.time;
  for (const auto& [act, regions] : acts) {
    std::vector<std::string> names;
    WallTime first = WallTime::max();
    for (const auto& [region, time] : regions) {
      names.push_back(region_name(region));
      first = std::min(first, time);
    }
    rows.emplace(first,
                 Json{{"type", kTypes.at(std::min<std::size_t>(raw(std::get<2>(act)), kTypes.size() - 1))},
                      {"t", unix_seconds(first)},
                      {"by", std::get<1>(act)},
                      {"detail", fmt::to_string(fmt::join(names, " "))}});
  }
}

Json silent_regions(const Ledger& ledger) {
  Json names = Json::array();
  for (const RegionId region : ledger.silent) names.push_back(region_name(region));
  return names;
}

}  // namespace

std::string text_of(const Json& json, int indent) {
  return json.dump(indent, ' ', false, Json::error_handler_t::replace);
}

Json outcomes_of(FlagEventKind kind, const std::vector<Outcome>& outcomes) {
  Json list = Json::array();
  for (const Outcome& outcome : outcomes)
    list.push_back({{"flag", outcome.flag}, {"failure", text_or_null(outcome.failure)}});
  return {
      {"decision", name_of(kind)},
      {"failed", std::ranges::count_if(outcomes, [](const Outcome& each) { return !each.failure.empty(); })},
      {"outcomes", std::move(list)}};
}

// A record without a group has those of today's enrolment.
Json Presenter::make_and_group(VehicleId vehicle, MakeId make, GroupId group) {
  const bool is_recorded = group != GroupId{};
  const auto enrolment = is_recorded ? cluster::Enrolment{.group = enrolled_.group(group, vehicle),
                                                          .make = enrolled_.make(make, vehicle)}
                                     : registry_.find(vehicle).value_or(cluster::Enrolment{});
  return {{"make", enrolment.make.empty() ? cluster::kDefaultMakeName : enrolment.make},
          {"group", text_or_null(enrolment.group)}};
}

void Presenter::learn_name(VehicleId vehicle) {
  if (const std::string name = desk_.name_of(vehicle); vehicle_id(name) == vehicle) names_.add(name);
}

Json Presenter::flag(const LedgerFlag& flag) {
  learn_name(flag.record.vehicle);
  for (const VehicleId witness : flag.record.witnessed_by) learn_name(witness);
  std::string line;
  format_.append(flag.record, line);
  Json json = Json::parse(line);
  if (flag.record.segment.empty()) {
    const auto segment = format_.city.segment_at(flag.record.position);
    json["segment"] = segment ? Json(format_.city.segment(*segment).name) : Json();
  }
  Json history = Json::array();
  for (const FlagEvent& event : flag.history) history.push_back(event_of(event));
  json.update(make_and_group(flag.record.vehicle, flag.record.make, flag.record.group));
  if (flag.shares_serial) json["id"] = id_of(json["vehicle"].get<std::string>(), flag.record.key(), true);
  const char* state = kFlagStateNames.at(raw(flag.state));
  const auto if_sure = [&](bool value) { return flag.is_sure ? Json(value) : Json(); };
  json.update({{"serial", flag.record.serial},
               {"region", region_name(flag.region)},
               {"state", flag.is_sure ? state : kUnknownState},
               {"last_known", state},
               {"open", if_sure(!flag.is_closed())},
               {"held", if_sure(!flag.is_closed() && flag.state != FlagState::kOpen)},
               {"hold", flag.hold == HoldCause::kNone ? Json() : Json(name_of(flag.hold))},
               {"held_because", explanation_of(flag.hold)},
               {"spread", flag.is_spread},
               {"cleared", clearance_of(flag)},
               {"history", history}});
  if (!flag.has_record) {
    for (const char* unknown : {"t", "kind", "class", "lat", "lon", "segment", "region"})
      json[unknown] = nullptr;
  }
  return json;
}

Json Presenter::flags(const Ledger& ledger, const std::function<bool(const LedgerFlag&)>& wanted) {
  Json list = Json::array();
  for (const LedgerFlag& entry : ledger.flags) {
    if (wanted(entry)) list.push_back(flag(entry));
  }
  return {{"flags", std::move(list)}, {"silent_regions", silent_regions(ledger)}};
}

Json Presenter::place(Vec2 position) const {
  const LatLon on_earth = format_.city.plane().to_lat_lon(position);
  return {{"lat", rounded(on_earth.lat, 1e7)}, {"lon", rounded(on_earth.lon, 1e7)}};
}

Json Presenter::heading(std::optional<float> on_plane_deg, Vec2 position) const {
  if (!on_plane_deg) return nullptr;
  const float degrees = *on_plane_deg - format_.city.plane().north_heading_deg(position);
  return rounded(degrees - 360 * std::floor(degrees / 360), 10);
}

Json Presenter::sighting(const std::optional<Sighting>& seen) const {
  if (!seen) return nullptr;
  Json json = place(seen->position);
  json.update({{"class", name_of(seen->kind)},
               {"heading", heading(seen->heading_deg, seen->position)},
               {"length", rounded(seen->size.length, 100)},
               {"width", rounded(seen->size.width, 100)},
               {"height", rounded(seen->size.height, 100)}});
  const Vec2 velocity = seen->velocity.value_or(Vec2{});
  const double speed = rounded(norm(velocity), 10);
  json["speed"] = seen->velocity ? Json(speed) : Json();
  json["course"] = speed > 0 ? heading(degrees_of(heading_along(velocity)), seen->position) : Json();
  return json;
}

Json Presenter::sample(const EvidenceSample& moment) {
  Json witnesses = Json::array();
  for (const Testimony& testimony : moment.witnesses) {
    witnesses.push_back({{"vehicle", desk_.name_of(testimony.vehicle)},
                         {"standpoint", place(testimony.standpoint)},
                         {"saw", testimony.saw}});
  }
  Json occluders = Json::array();
  for (const Sighting& box : moment.occluders) occluders.push_back(sighting(box));
  const auto if_kept = [&](const Json& value) { return moment.range_m > 0 ? value : Json(); };
  return {{"before_flag", rounded(seconds(moment.before_flag))},
          {"standpoint", place(moment.standpoint)},
          {"heading", if_kept(heading(moment.heading_deg, moment.standpoint))},
          {"range", if_kept(rounded(moment.range_m, 10))},
          {"fov", if_kept(rounded(moment.fov_deg, 10))},
          {"occluders", std::move(occluders)},
          {"claimed", sighting(moment.claimed)},
          {"reference", sighting(moment.reference)},
          {"witnesses", std::move(witnesses)},
          {"sum", rounded(moment.sum)},
          {"pair_score", rounded(moment.pair_score)},
          {"trust", rounded(moment.trust)}};
}

Json Presenter::evidence(const LedgerFlag& entry, const FlagEvidence& clip) {
  Json samples = Json::array();
  for (const EvidenceSample& moment : clip.samples) samples.push_back(sample(moment));
  Json json = flag(entry);
  json["evidence"] = std::move(samples);
  for (const Factor& factor : clip.factors)
    json["factors"].push_back(
        {{"name", factor.name}, {"value", rounded(factor.value)}, {"nats", rounded(factor.nats)}});
  return json;
}

Json Presenter::pair(const judge::Pair& disagreement) const {
  Json json{{"tier", disagreement.serial != 0     ? "flagged"
                     : disagreement.second_tier() ? "second"
                                                  : "screened"},
            {"kind", name_of(disagreement.kind())},
            {"class", name_of(disagreement.object)},
            {"sum", rounded(disagreement.sum(), 100)},
            {"pair_score", rounded(disagreement.score(), 100)}};
  json.update(place(disagreement.position));
  return json;
}

Json Presenter::standing(const Standing& standing) {
  // Rounding must not carry it across the threshold.
  const double most = standing.cause ? kDownWeightedBelow - 1e-4 : 1;
  Json json{{"vehicle", desk_.name_of(standing.vehicle)},
            {"trust", standing.trust ? Json(rounded(std::min<double>(*standing.trust, most))) : Json()},
            {"cause", standing.cause ? Json(name_of(*standing.cause)) : Json()},
            {"t", unix_seconds(standing.time)},
            {"segment", nullptr},
            {"region", nullptr}};
  if (const auto id = format_.city.segment_at(standing.position)) {
    json["segment"] = format_.city.segment(*id).name;
    json["region"] = region_name(format_.city.segment(*id).region);
  }
  json.update(make_and_group(standing.vehicle, {}, {}));
  return json;
}

Json Presenter::dossier(const FetchedDossier& held) {
  const Stamp stamp = held.dossier.stamp();
  const auto enrolment = registry_.find(held.vehicle);
  const auto sole_key = cluster_->sole_keys.find(held.vehicle);
  const judge::Bearings& bearings = held.dossier.bearings;
  Json pairs = Json::array();
  for (const judge::Pair& each : held.dossier.pairs) pairs.push_back(pair(each));
  return {{"vehicle", desk_.name_of(held.vehicle)},
          {"group", enrolment && !enrolment->group.empty() ? Json(enrolment->group) : Json()},
          {"make", make_and_group(held.vehicle, {}, {})["make"]},
          {"on_trial", enrolment && (cluster_->trial_makes.contains(enrolment->identity().make) ||
                                     cluster_->trial_groups.contains(enrolment->identity().group))},
          {"revoked", sole_key != cluster_->sole_keys.end() ? !sole_key->second
                                                            : cluster_->shown_revoked.contains(held.vehicle)},
          {"held", is_held(held.dossier, cluster_->hold_all_flags)},
          {"behind", held.dossier.behind},
          {"on_probation", held.dossier.on_probation},
          {"holder", region_name(held.holder)},
          {"trust", rounded(stamp.trust)},
          {"down_weighted", stamp.down_weighted()},
          {"flags", stamp.flags},
          {"open_flags", ids_of_open_flags(desk_.name_of(held.vehicle), held.dossier)},
          {"flags_raised", held.dossier.count_of_flags()},
          {"work_off_in_s", time_to_work_off(held.dossier, cluster_->hold_all_flags)},
          {"version", stamp.version},
          {"broad_mean", rounded(held.dossier.broad.mean())},
          {"slow_sum", rounded(held.dossier.slow_sum)},
          {"lost_position", bearings.lost()},
          {"aligned_by_m", rounded(norm(bearings.alignment.shift), 100)},
          {"aligned_by_deg", rounded(bearings.alignment.turn_rad / kRadiansPerDegree, 100)},
          {"aligned_by_s", rounded(bearings.alignment.lead_s, 1000)},
          {"pairs", std::move(pairs)}};
}

Json Presenter::audit(const Ledger& ledger) {
  std::multimap<WallTime, Json> by_time;
  std::set<std::pair<VehicleId, FlagKey>> sharing;
  for (const LedgerFlag& entry : ledger.flags) {
    by_time.emplace(entry.record.time, flag(entry));
    if (entry.shares_serial) sharing.emplace(entry.record.vehicle, entry.record.key());
  }
  for (const auto& [region, event] : ledger.events) {
    constexpr std::array kTypes{"clearance", "worked_off", "hold", "confirmation"};
    const std::string vehicle = desk_.name_of(event.vehicle);
    const FlagKey latest = event.flags.empty() ? FlagKey{event.serial} : event.flags.back();
    const bool shares_serial = sharing.contains({event.vehicle, latest});
    Json row{{"type", kTypes.at(raw(event.kind))},
             {"id", id_of(vehicle, shares_serial ? latest : FlagKey{event.serial}, shares_serial)},
             {"vehicle", vehicle},
             {"region", region_name(region)}};
    row.update(event_of(event));
    by_time.emplace(event.time, std::move(row));
  }
  for (const cluster::Act& act : cluster::whole_history(*cluster_)) {
    by_time.emplace(act.time, Json{{"type", act.kind},
                                   {"t", unix_seconds(act.time)},
                                   {"by", act.operator_name},
                                   {"subject", act.nameless && act.subject.empty()
                                                   ? fmt::format("{:016x}", raw(*act.nameless))
                                                   : act.subject},
                                   {"detail", act.detail},
                                   {"cluster_version", act.version}});
  }
  for (const auto& [region, vouch] : ledger.vouches) {
    by_time.emplace(vouch.time, Json{{"type", "vouch"},
                                     {"region", region_name(region)},
                                     {"t", unix_seconds(vouch.time)},
                                     {"by", vouch.by},
                                     {"reason", vouch.reason}});
  }
  add_rows_of_accesses(ledger, by_time);
  Json events = Json::array();
  for (auto& [time, event] : by_time) events.push_back(std::move(event));
  return {{"events", std::move(events)},
          {"t", unix_seconds(read_clocks().wall)},
          {"silent_regions", silent_regions(ledger)}};
}

Json Presenter::bundle(const Ledger& ledger, const LedgerFlag& entry, const FlagEvidence& clip) {
  Json json{{"flag", evidence(entry, clip)}, {"dossier", dossier(desk_.flagged(entry.record.vehicle))}};
  const Json name = json["flag"]["vehicle"];
  json.update(audit(ledger));
  std::erase_if(json["events"].get_ref<Json::array_t&>(), [&](const Json& row) {
    return std::ranges::none_of(std::array{"vehicle", "subject", "detail"},
                                [&](const char* field) { return row.value(field, Json()) == name; });
  });
  json.update({{"exported_by", desk_.operator_name()},
               {"cluster_version", cluster_->version},
               {"sensor_model", Json::parse(judge::to_json(cluster_->sensor_model))},
               {"signed_messages", nullptr}});
  if (const auto originals = desk_.originals_of(entry)) {
    const auto hex = [](const Bytes& bytes) { return fmt::format("{:02x}", fmt::join(bytes, "")); };
    Json& messages = json["signed_messages"] = Json::array();
    for (const auto& [date, packet, certificate] : *originals)
      messages.push_back(
          {{"t", unix_seconds(date)}, {"hex", hex(packet)}, {"certificate", hex(certificate)}});
  }
  return json;
}

void Presenter::append(const SceneRecord& scene, std::string& out) {
  for (const Contributor& contributor : scene.vehicles) learn_name(contributor.vehicle);
  format_.append(scene, out);
}

}  // namespace harborline::console
