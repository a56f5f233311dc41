#include "ratio/details.h"

#include "sight/ballot.h"
#include "sight/likeness.h"
#include "sight/pose.h"

namespace harborline::ratio {
namespace {

using namespace sight;
using Details = std::array<float, std::tuple_size_v<decltype(Run::details)>>;

constexpr float kScreenedS = 0.25F;  // Most runs end sooner, and cost nothing here.
constexpr float kMeansOverS = 2.5F;
constexpr float kFarApartM = 10;  // Nothing farther from an object bears on it.
constexpr float kLongAgoS = 25;

constexpr float kSureNats = 3;  // From which another miss in the same report says that the sensor is poor.

// Each list begins with these.
constexpr FeatureTraits kInterval{"interval_s", 0};
constexpr FeatureTraits kThinned{"thinned", -1};
constexpr FeatureTraits kPace{"pace", 1};
constexpr FeatureTraits kFit{"fit", 1};

constexpr auto kOfAMiss = std::to_array<FeatureTraits>({kInterval,
                                                        kThinned,
                                                        kPace,
                                                        kFit,
                                                        {"seen", 0},
                                                        {"missed", 0},
                                                        {"length_m", 0},
                                                        {"side_m", 0},
                                                        {"neighbour_m", 0},
                                                        {"turn_deg_per_s", 0},
                                                        {"beyond_m", 1},
                                                        {"beyond", 1},
                                                        {"farther", 1},
                                                        {"small_farther_m", 1},
                                                        {"lacked", -1},
                                                        {"lacked_that_way", -1},
                                                        {"inside_list_m", 1}});

constexpr auto kOfAGhost = std::to_array<FeatureTraits>({kInterval,
                                                         kThinned,
                                                         kPace,
                                                         kFit,
                                                         {"doubted", 0},
                                                         {"surest_nats", 1},
                                                         {"nats", 1},
                                                         {"missed", 0},
                                                         {"deniers", 1},
                                                         {"good_views", 1},
                                                         {"seen", 0},
                                                         {"reporters", 0},
                                                         {"since_witnessed_s", 1},
                                                         {"since_seconded_s", 1},
                                                         {"like_m", 1},
                                                         {"lacked_along", 0},
                                                         {"lacked_across_m", 0},
                                                         {"vehicle_m", 1},
                                                         {"crowd", 0},
                                                         {"afterwards", 0},
                                                         {"hazy", -1},
                                                         {"range_m", -1}});

constexpr auto kOfAnError = std::to_array<FeatureTraits>({kInterval,
                                                          kThinned,
                                                          kPace,
                                                          kFit,
                                                          {"place_m", 0},
                                                          {"across_m", 0},
                                                          {"along_share", 0},
                                                          {"size_error", 0},
                                                          {"stretch", 0},
                                                          {"other_sort", 0},
                                                          {"velocity_mps", 0},
                                                          {"unmatched", 0},
                                                          {"denied_nats", 1},
                                                          {"miss_nats", 0},
                                                          {"margin", 1},
                                                          {"seen", 0},
                                                          {"sized", 0},
                                                          {"reference_sigma_m", -1},
                                                          {"range_m", -1},
                                                          {"length_m", 0},
                                                          {"speed_mps", 0},
                                                          {"neighbour_m", 0},
                                                          {"lacked_m", 0},
                                                          {"own_body", 0},
                                                          {"seconders", 0},
                                                          {"since_witnessed_s", 1},
                                                          {"stands", 0}});

int few(int votes) { return std::min(votes, 8); }
bool is_lone(const Look& look) { return look.others.seen < 2; }
float denial_nats(const Ballot& others) { return others.missed < 2 ? 0 : two_surest_nats(others); }

float fit_of(const Examination& examination) {
  const auto [close, astray] = examination.fit;
  return static_cast<float>(close + 1) / static_cast<float>(close + astray + 1);
}

template <std::size_t kCount>
Details as_named(const std::array<FeatureTraits, kCount>& /*names*/, const Dispute& dispute, auto... values) {
  static_assert(4 + sizeof...(values) == kCount);
  const Examination& examination = dispute.examination;
  return {std::min({examination.least_interval_s, examination.elapsed_s, 1.0F}),
          static_cast<float>(examination.sender.thinned), dispute.pace, fit_of(examination),
          static_cast<float>(values)...};
}

// What others see round a place, apart from the object there.
struct Vicinity {
  float like_m = kFarApartM;            // To an object that a sighting could be mistaken for.
  float lacked_m = kFarApartM;          // The same, of those that the report lacks.
  Vec2 lacked{kFarApartM, kFarApartM};  // Along the line of sight and across it, to the likeliest of those.
  float vehicle_m = kFarApartM;
  int crowd = 0;
};

Vicinity vicinity_of(const Examination& examination, const Look& look, const Figure& claim) {
  const Vec2 sight = claim.position - examination.position;
  const Vec2 way = sight * (1 / (norm(sight) + 1e-3F));
  // Ranges err more than bearings.
  const auto unlikeliness = [](Vec2 apart) { return norm({apart.x / 3, apart.y}); };
  Vicinity near;
  for (const Look& other : examination.looks.near(claim.position, 2 * kFarApartM)) {
    const bool is_body = other.listing == Listing::kOwnBody;
    if (&other == &look || (other.others.seen == 0 && !is_body)) continue;
    const Vec2 apart = other.reference.position - claim.position;
    if (!is_small(other.reference) && (!is_lone(other) || is_body))
      near.vehicle_m = std::min(near.vehicle_m, ground_of(other).distance_to(claim.position));
    if (!confusable(claim, other.reference) || norm(apart) > kFarApartM) continue;
    if (!is_lone(other)) {
      near.like_m = std::min(near.like_m, norm(apart));
      ++near.crowd;
    }
    if (lists(other) || is_body) continue;
    near.lacked_m = std::min(near.lacked_m, norm(apart));
    const Vec2 lacked{std::abs(dot(way, apart)), std::abs(cross(way, apart))};
    near.lacked = std::ranges::min(near.lacked, lacked, {}, unlikeliness);
  }
  return near;
}

// What else the report lists and lacks, beside an object that it misses.
struct Context {
  float neighbour_m = kFarApartM;  // From its side to a sighting that could be of it.
  // By how much its farthest confirmed sighting lies past the object, and how many do: that way, and any way.
  float beyond_m = -2 * kFarApartM;
  float small_farther_m = beyond_m;
  int beyond = 0;
  int farther = 0;
  int lacked = 0;  // Of what two others see, in a good view.
  int lacked_that_way = 0;
};

Context context_of(const Dispute& dispute, const Footprint& ground) {
  constexpr float kSameLineCosine = 0.94F;
  constexpr float kSameSideCosine = 0.85F;
  const Examination& examination = dispute.examination;
  const Vec2 offset = ground.centre - examination.position;
  const float range_m = norm(offset);
  Context context;
  for (std::size_t index = 0; index < examination.looks.size(); ++index) {
    const Look& other = examination.looks[index];
    const bool lacked = dispute.sight.glances[index].direct_nats >= kSureNats && !is_lone(other);
    if (&other == &dispute.look || (!lacked && !lists(other))) continue;
    const Vec2 way = other.reference.position - examination.position;
    const float past_m = std::min(norm(way) - range_m, 2 * kFarApartM);
    const float cosine = dot(way, offset) / (norm(way) * range_m + 1e-3F);
    if (lacked) {
      ++context.lacked;
      context.lacked_that_way += cosine > kSameSideCosine ? 1 : 0;
      continue;
    }
    if (confusable(other.claim, dispute.look.reference))
      context.neighbour_m = std::min(context.neighbour_m, ground.distance_to(other.claim.position));
    if (other.others.seen == 0) continue;
    if (cosine > kSameLineCosine) context.beyond_m = std::max(context.beyond_m, past_m);
    if (is_small(other.reference)) context.small_farther_m = std::max(context.small_farther_m, past_m);
    context.farther += past_m > 0 ? 1 : 0;
    context.beyond += past_m > 0 && cosine > kSameSideCosine ? 1 : 0;
  }
  return context;
}

Details of_a_miss(const Dispute& dispute) {
  const Examination& examination = dispute.examination;
  const Look& look = dispute.look;
  const Footprint ground = ground_of(look);
  const Vec2 offset = look.reference.position - examination.position;
  const float range_m = norm(offset) + 1e-3F;
  const Context context = context_of(dispute, ground);
  const Vec2 passing = look.reference.velocity - velocity_of(examination).value_or(Vec2{});
  const float turn_deg_per_s = std::abs(cross(offset, passing)) / square(range_m) / kRadiansPerDegree;
  return as_named(kOfAMiss, dispute, few(look.others.seen), few(look.others.missed), longest_m(look),
                  std::min(ground.distance_to(examination.position), kFarApartM), context.neighbour_m,
                  std::min(turn_deg_per_s, 30.0F), context.beyond_m, few(context.beyond),
                  few(context.farther), context.small_farther_m, few(context.lacked),
                  few(context.lacked_that_way), std::min(dispute.sight.reach.listed_m - range_m, kFarApartM));
}

Details of_a_ghost(const Dispute& dispute) {
  const Look& look = dispute.look;
  const Ballot& others = look.others;
  const Figure& claim = claims(look) ? look.claim : look.reference;
  const Vicinity near = vicinity_of(dispute.examination, look, claim);
  const float range_m = std::max(norm(claim.position - dispute.examination.position), kFarApartM);
  return as_named(kOfAGhost, dispute, dispute.doubted, denial_nats(others),
                  std::min(others.miss_nats, 4 * kMostNats), few(others.missed), few(others.deniers()),
                  few(look.covering), few(others.seen), few(look.reporters),
                  std::min(look.since_witnessed_s, kLongAgoS), std::min(look.since_seconded_s, kLongAgoS),
                  near.like_m, near.lacked.x / range_m, near.lacked.y, near.vehicle_m, few(near.crowd),
                  !claims(look), dispute.sight.hazy, range_m);
}

Details of_an_error(const Dispute& dispute) {
  const Examination& examination = dispute.examination;
  const Look& look = dispute.look;
  const Look& listed = dispute.listed;
  const Figure& real = look.reference;
  // A moved sighting may have come to lie on a neighbour.
  const Figure& claim = listed.listing == Listing::kNone ? real : listed.claim;
  const Vec2 sight = real.position - examination.position;
  const float range_m = norm(sight) + 1e-3F;
  const Vec2 error = error_of(claim, look);
  const Vicinity near = vicinity_of(examination, look, claim);
  const bool sized = claim.size.length > 0 && real.size.length > 0;
  const bool matched = &listed == &look;
  return as_named(kOfAnError, dispute, norm(error), std::abs(cross(error, sight)) / range_m,
                  std::abs(dot(error, sight)) / square(range_m), sized ? size_error(claim, real) : 0,
                  sized ? claim.size.length / real.size.length : 1, !confusable(claim, real),
                  claim.has_velocity && real.has_velocity ? norm(claim.velocity - real.velocity) : 0,
                  !matched, matched ? 0 : denial_nats(listed.others),
                  dispute.sight.glances[examination.looks.index_of(look)].direct_nats, few(dispute.margin),
                  few(look.others.seen), few(look.others.sized), look.sigma_m, range_m, longest_m(look),
                  norm(real.velocity), near.like_m, near.lacked_m, listed.listing == Listing::kOwnBody,
                  matched ? 0 : few(listed.others.seen),
                  matched ? kLongAgoS : std::min(listed.since_witnessed_s, kLongAgoS), !claims(listed));
}

}  // namespace

void add(const Dispute& dispute, Run& run) {
  if (dispute.span_s <= 0) return;
  run.uncounted_s = run.uncounted_s + dispute.uncounted_s;
  if (dispute.length_s + dispute.span_s < kScreenedS) return;
  const Details details = dispute.lie == Lie::kHidden    ? of_a_miss(dispute)
                          : dispute.lie == Lie::kPhantom ? of_a_ghost(dispute)
                                                         : of_an_error(dispute);
  const float mass_s = run.mass_s / (1 + dispute.span_s / kMeansOverS) + dispute.span_s;
  run.mass_s = mass_s;
  for (std::size_t index = 0; index < details_of(dispute.lie).size(); ++index)
    run.details[index] =
        run.details[index] + (details[index] - run.details[index]) * (dispute.span_s / mass_s);
}

float interval_s(const Run& run) { return run.details[0]; }
bool is_thinned(const Run& run) { return run.details[1] > 0; }

std::span<const FeatureTraits> details_of(Lie lie) {
  if (lie == Lie::kHidden) return kOfAMiss;
  if (lie == Lie::kPhantom) return kOfAGhost;
  return kOfAnError;
}

}  // namespace harborline::ratio
