#include "trust/charges.h"

#include "trust/docket.h"

namespace harborline::trust {
namespace {

// The shares of a return's surprise that count, for the first return and for later ones. One may be chance.
constexpr float kFirstReturnShare = 0.2F;
constexpr float kLaterReturnShare = 1.5F;

// For all of a phantom's returns so far. Any but a pedestrian gets one more for nothing.
float return_nats(int returns, const Look& look, const Weighed& weighed, const Conditions& conditions) {
  returns -= look.object != ObjectClass::kPedestrian;
  if (returns <= 0 || weighed.grace_s > 0) return 0;
  // Where ghosts last longer they are also more, and chance puts more of them in one place.
  return std::min(kTimelyLimitS / weighed.limit_s, 1.0F) * conditions.ghost_return_nats() *
         (kFirstReturnShare + kLaterReturnShare * static_cast<float>(returns - 1));
}

float lengthen_alteration(const Look& look, const Weighed& weighed, float step_s, Pair& pair) {
  pair.proven = (pair.proven && pair.kind == FlagKind::kAltered) || look.jumped;
  const float clarity = pair.proven ? std::max(look.clarity, look.clarity_after_jump) : look.clarity;
  const bool strayed = look.plain && pair.quiet_s < kLongestStrayS;
  const float before = run_surprise(pair.run_s, weighed);
  pair.run_s += clarity * (pair.run_s == 0 ? kFirstLookS : strayed ? pair.quiet_s : step_s);
  pair.run_nats.reset();
  // An error that honest drift could give is itself a sign of honesty.
  const float drift = look.finding == Finding::kReclassified ? 0 : (1 - clarity) * weighed.leniency * step_s;
  return run_surprise(pair.run_s, weighed) - before - drift;
}

// Two ghosts close together may take turns on one pair.
bool is_another_run(const Look& look, const Pair& pair) {
  return look.lasted_s < pair.run_s ||
         (look.track != pair.track && look.lasted_s > pair.run_s + pair.quiet_s + kReturnAfterS);
}

// For the look's run. That isn't stored, and a pair may meet a run part way, or again after a look that
// agreed.
float already_charged(const Look& look, const Weighed& weighed, float step_s, const Pair& pair) {
  if (pair.run_s > 0 && pair.run_nats) return *pair.run_nats;
  // If the limit has been stretched, the last leader may have charged by a steeper curve than today's.
  if (pair.run_s > 0 && pair.inherited && weighed.limit_s > kTimelyLimitS) return pair.net();
  const float due =
      run_surprise(pair.run_s > 0 ? pair.run_s : look.lasted_s - std::max(step_s, kFirstLookS), weighed);
  const bool may_owe = pair.run_s == 0 || pair.inherited || pair.net() < kDemotionNats;
  return may_owe ? std::min(due, pair.net()) : due;
}

// A run's length rules out a lapse or a ghost, but the pair holds no more than the run's sureness allows. The
// rest is charged if that grows.
float lengthen_miss_or_phantom(const Look& look, Weighed weighed, float step_s, const Conditions& conditions,
                               Pair& pair) {
  if (weighed.kind == FlagKind::kPhantom && is_another_run(look, pair)) pair.run_s = 0;
  // One grace serves a whole run, or a view that changes could skip the curve's steep part.
  if (pair.run_s == 0 || !pair.grace_s) pair.grace_s = weighed.grace_s;
  weighed.grace_s = *pair.grace_s;
  const float charged = already_charged(look, weighed, step_s, pair);
  pair.run_s = std::max(pair.run_s, look.lasted_s);
  pair.proven = look.sureness == 1;
  pair.lingered = look.lingered;

  const float for_run = std::max(run_surprise(pair.run_s, weighed) - charged, 0.0F);
  const float owed = for_run + std::max(return_nats(look.returns, look, weighed, conditions) -
                                            return_nats(pair.returns, look, weighed, conditions),
                                        0.0F);
  const float room = pair.proven ? owed : std::max(look.sureness * kConvictionNats - pair.net(), 0.0F);
  pair.run_nats = charged + std::min(for_run, room);
  if (owed <= room) pair.returns = std::max(pair.returns, look.returns);
  return std::min(owed, room);
}

}  // namespace

float lengthen_run(const Look& look, const Weighed& weighed, float step_s, const Conditions& conditions,
                   Pair& pair) {
  return weighed.kind == FlagKind::kAltered
             ? lengthen_alteration(look, weighed, step_s, pair)
             : lengthen_miss_or_phantom(look, weighed, step_s, conditions, pair);
}

}  // namespace harborline::trust
