#include "console/presenter.h"

#include <fmt/format.h>

namespace harborline::console {
namespace {

// A float would otherwise print with a double's worth of noise.
double rounded(double value, double scale = 1e4) { return std::round(value * scale) / scale; }

Json clearance_of(const FlagEvent& act) {
  return {{"t", unix_seconds(act.time)}, {"by", act.by}, {"reason", act.reason}};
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

void Presenter::learn_name(VehicleId vehicle) {
  if (const auto enrolment = registry_.find(vehicle)) names_.add(enrolment->name);
}

Json Presenter::flag(const LedgerFlag& flag) {
  learn_name(flag.record.vehicle);
  for (const VehicleId witness : flag.record.witnessed_by) learn_name(witness);
  std::string line;
  format_.append(flag.record, line);
  Json json = Json::parse(line);
  const auto segment = format_.city.segment_at(flag.record.position);
  json["segment"] = segment ? Json(format_.city.segment(*segment).name) : Json();
  json["region"] = region_name(flag.region);
  json["cleared"] = flag.clearance ? clearance_of(*flag.clearance) : Json();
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

Json Presenter::sighting(const std::optional<Sighting>& seen) const {
  if (!seen) return nullptr;
  Json json = place(seen->position);
  json.update({{"class", name_of(seen->kind)},
               {"length", rounded(seen->size.length, 100)},
               {"width", rounded(seen->size.width, 100)},
               {"height", rounded(seen->size.height, 100)}});
  return json;
}

Json Presenter::sample(const EvidenceSample& moment) {
  Json witnesses = Json::array();
  for (const Testimony& testimony : moment.witnesses) {
    witnesses.push_back({{"vehicle", registry_.name_of(testimony.vehicle)},
                         {"standpoint", place(testimony.standpoint)},
                         {"saw", testimony.saw}});
  }
  return {{"before_flag", rounded(seconds(moment.before_flag))},
          {"standpoint", place(moment.standpoint)},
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
  return json;
}

Json Presenter::pair(const trust::Pair& disagreement) const {
  constexpr std::array kTiers{"screened", "second", "flagged"};
  Json json{{"tier", kTiers.at(disagreement.serial != 0     ? 2
                               : disagreement.second_tier() ? 1
                                                            : 0)},
            {"kind", name_of(disagreement.kind())},
            {"class", name_of(disagreement.object)},
            {"sum", rounded(disagreement.sum, 100)},
            {"pair_score", rounded(disagreement.score(), 100)}};
  json.update(place(disagreement.position));
  return json;
}

Json Presenter::dossier(const HeldDossier& held) {
  const Stamp stamp = held.dossier.stamp();
  const auto enrolment = registry_.find(held.vehicle);
  const trust::Bearings& bearings = held.dossier.bearings;
  Json pairs = Json::array();
  for (const trust::Pair& each : held.dossier.pairs) pairs.push_back(pair(each));
  return {{"vehicle", registry_.name_of(held.vehicle)},
          {"group", enrolment && !enrolment->group.empty() ? Json(enrolment->group) : Json()},
          {"holder", region_name(held.holder)},
          {"trust", rounded(stamp.trust)},
          {"down_weighted", stamp.down_weighted()},
          {"flags", stamp.flags},
          {"flags_raised", held.dossier.flags_raised},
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
  for (const LedgerFlag& entry : ledger.flags) by_time.emplace(entry.record.time, flag(entry));
  for (const auto& [region, act] : ledger.clearances) {
    const std::string vehicle = registry_.name_of(act.vehicle);
    Json event{{"type", "clearance"},
               {"id", fmt::format("{}-{}", vehicle, act.serial)},
               {"vehicle", vehicle},
               {"region", region_name(region)}};
    event.update(clearance_of(act));
    by_time.emplace(act.time, std::move(event));
  }
  for (const auto& [region, vouch] : ledger.vouches) {
    by_time.emplace(vouch.time, Json{{"type", "vouch"},
                                     {"region", region_name(region)},
                                     {"t", unix_seconds(vouch.time)},
                                     {"by", vouch.by},
                                     {"reason", vouch.reason}});
  }
  Json events = Json::array();
  for (auto& [time, event] : by_time) events.push_back(std::move(event));
  return {{"events", std::move(events)}, {"silent_regions", silent_regions(ledger)}};
}

void Presenter::append(const SceneRecord& scene, std::string& out) {
  for (const Contributor& contributor : scene.vehicles) learn_name(contributor.vehicle);
  format_.append(scene, out);
}

}  // namespace harborline::console
