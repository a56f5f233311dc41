#include "check/verdict.h"

namespace harborline::check {
namespace {

Json json_of(Interval interval) { return {interval.low, interval.high}; }

template <int BucketsPerOctave>
Json json_of(const Latencies<BucketsPerOctave>& latencies) {
  return {{"reports", latencies.count()},
          {"unanswered", latencies.never()},
          {"p50_ms", latencies.quantile_ms(0.5)},
          {"p99_ms", latencies.quantile_ms(0.99)},
          {"p999_ms", latencies.quantile_ms(0.999)},
          {"max_ms", latencies.quantile_ms(1)}};
}

Json json_of(const Responsiveness& service) {
  Json json = json_of(service.latencies);
  json["fresh"] = check::json_of(service.fresh);
  json["gap_ms"] = 1000 * seconds(service.longest_gap);
  json["gap_at_10_hz_ms"] = 1000 * seconds(service.gap_at_10_hz);
  json["gap_t"] = unix_seconds(service.longest_gap_ended);
  return json;
}

Json json_of(const Withheld& withheld) {
  Json json;
  for (std::size_t cause = 0; cause < kCauseNames.size(); ++cause)
    json[std::string(kCauseNames.at(cause))] = withheld.by_cause.at(cause);
  return json;
}

Json json_of(const Breaches& breaches, const Summary& summary) {
  Json json;
  for (std::size_t index = 0; index < kBreachKinds.size(); ++index) {
    const Breaches::Tally& tally = breaches[static_cast<Breach>(index)];
    Json instances = Json::array();
    for (const Instance& instance : tally.instances) {
      instances.push_back({{"t", unix_seconds(instance.time)},
                           {"vehicle", instance.vehicle ? Json(summary.name_of(*instance.vehicle)) : Json()},
                           {"detail", instance.detail}});
    }
    const BreachKind& kind = kBreachKinds.at(index);
    json[std::string(kind.name)] = {
        {"promise", kind.promise}, {"count", tally.count}, {"instances", instances}};
  }
  return json;
}

}  // namespace

Json json_of(const Share& share) {
  return {{"count", share.hits},
          {"of", share.total},
          {"share", share.value()},
          {"interval", json_of(share.interval())}};
}

Json json_of(const Catches& catches) {
  return {{"caught_in_3_s", json_of(catches.within(kCatchWithinS))},
          {"caught_in_10_s", json_of(catches.within(10))},
          {"caught", json_of(catches.within(std::numeric_limits<double>::max()))},
          {"median_s", quantile(catches.times_s, 0.5)},
          {"median_interval_s", json_of(median_interval(catches.times_s))},
          {"p90_s", quantile(catches.times_s, 0.9)},
          {"never_flagged", json_of(catches.never_flagged_share())},
          {"never_witnessed", json_of(catches.never_witnessed_share())},
          {"down_weighted_before", catches.down_weighted_before},
          {"held", catches.held},
          {"target_shown", json_of(catches.shown)},
          {"target_verified", json_of(catches.verified)},
          {"target_error_once_caught_m", catches.error_once_caught.root_mean_square()},
          {"times_s", catches.times_s}};
}

Json json_of(const Score& score) {
  Json lies = Json::object();
  for (const auto& [script, catches] : score.by_script) lies[script] = json_of(catches);
  Json vehicles = Json::array();
  for (const FalseFlag& flag : score.false_flags)
    vehicles.push_back({{"vehicle", flag.vehicle}, {"t", unix_seconds(flag.time)}, {"cause", flag.cause}});
  const LeftOut& left_out = score.left_out;
  return {{"lies", lies},
          {"promised_lies_caught", json_of(score.plain_lies_caught)},
          {"left_out",
           {{"never_lied", left_out.never_lied},
            {"down_weighted_before", left_out.down_weighted_before},
            {"never_witnessed", left_out.never_witnessed},
            {"other_lie", left_out.other_lie},
            {"unsteady", left_out.unsteady}}},
          {"false_flags", json_of(score.falsely_flagged)},
          {"false_flags_per_hour", score.false_flags_per_hour()},
          {"honest_hours", score.honest_hours},
          {"driving_hours", score.driving_hours},
          {"honest_flags", score.honest_flags},
          {"honest_held", score.honest_held},
          {"held_per_1000_hours", score.held_per_1000_hours()},
          {"falsely_flagged", vehicles},
          {"null_trust", json_of(score.null_trust)},
          {"null_trust_causes", json_of(score.withheld)}};
}

Json json_of(const Accuracy& accuracy) {
  return {{"fused_error_m", accuracy.fused.root_mean_square()},
          {"single_error_m", accuracy.single.root_mean_square()},
          {"id_kept", json_of(accuracy.id_kept)},
          {"covered_verified", json_of(accuracy.covered_verified)},
          {"verified_unreal", json_of(accuracy.verified_unreal)},
          {"verified_lone", json_of(accuracy.verified_lone)},
          {"surplus", json_of(accuracy.surplus)},
          {"real_refuted", json_of(accuracy.real_refuted)},
          {"on_clear_ground", json_of(accuracy.on_clear_ground)},
          {"people_on_clear_ground", json_of(accuracy.people_on_clear_ground)},
          {"reported_shown", json_of(accuracy.reported_shown)},
          {"reports_examined", json_of(accuracy.reports_examined)},
          {"colluders_phantoms_verified", accuracy.colluders_phantoms_verified},
          {"seconded_phantoms_verified", accuracy.seconded_phantoms_verified},
          {"liars_trust_rises", accuracy.liars_trust_rises},
          {"sightings_in_holes", accuracy.sightings_in_holes}};
}

Json json_of(const LoadSummary& load) {
  return {{"records", load.records},
          {"pairs", load.pairs},
          {"sums_share", Share{load.sums, load.pairs}.value()},
          {"second_tier_share", Share{load.second_tier, load.pairs}.value()},
          {"most_pairs", load.most_pairs},
          {"most_sums", load.most_sums},
          {"most_second_tier", load.most_second_tier},
          {"refused", load.refused}};
}

Json verdict_json(const Summary& summary) {
  const Breaches breaches = breaches_in(summary);
  Responsiveness all = summary.city;
  all.merge(summary.hot);
  Json timeline = Json::array();
  for (const auto& [time, second] : summary.seconds)
    timeline.push_back({{"t", time},
                        {"not_fresh", second.not_fresh},
                        {"gap_ms", 1000 * seconds(second.longest_gap)},
                        {"gap_at_10_hz_ms", 1000 * seconds(second.gap_at_10_hz)},
                        {"city", json_of(second.city)},
                        {"hot", json_of(second.hot)}});
  return {
      {"passed", !breaches.any() && !summary.accuracy.examined_too_little()},
      {"breaches", json_of(breaches, summary)},
      {"vehicles", summary.vehicles.size()},
      {"scenes", summary.scenes},
      {"degraded_scenes", summary.degraded_scenes},
      {"truncated_scenes", summary.truncated_scenes},
      {"truncated_after_warm_up", json_of(summary.truncated_when_warm)},
      {"flags", summary.flags},
      {"detection", json_of(score_of(summary))},
      {"accuracy", json_of(summary.accuracy)},
      {"load", json_of(summary.load)},
      {"latency", {{"all", json_of(all)}, {"city", json_of(summary.city)}, {"hot", json_of(summary.hot)}}},
      {"seconds", timeline}};
}

}  // namespace harborline::check
