#include "judge/waiting.h"

#include "sight/likeness.h"

namespace harborline::judge {
namespace {

// How many more votes it would take to level those on the object, the vehicle's own among them.
int majority_of(const Look& look) {
  return std::max(std::abs(look.others.seen - look.others.missed + (look.listing == Listing::kNone ? -1 : 1)),
                  1);
}

// Whether two witnesses give what a false account of the object would be compared with.
bool can_show(const Look& look, Lie lie) {
  const Figure& reference = look.reference;
  const bool sized = look.others.sized >= 2 && reference.size.length > 0;
  return is_witnessed(look.others) && (lie != Lie::kResized || sized) &&
         (lie != Lie::kTurned || (sized && reference.axis != Vec2{})) &&
         (lie != Lie::kVelocity || reference.has_velocity) &&
         (lie != Lie::kReclassified || reference.kind != ObjectClass::kUnknown);
}

// How far two accounts differ in what the lie alters. It is zero if either leaves that out.
float difference(Lie lie, const Figure& one, const Figure& other) {
  switch (lie) {
    case Lie::kResized:
      return one.size.length > 0 && other.size.length > 0 ? std::abs(size_error(one, other)) : 0;
    case Lie::kReclassified:
      return confusable(one, other) ? 0 : 1;
    case Lie::kVelocity:
      return one.has_velocity && other.has_velocity ? norm(one.velocity - other.velocity) : 0;
    case Lie::kTurned:
      return std::abs(cross(one.axis, other.axis));
    default:
      return norm(one.position - other.position);
  }
}

// How many witnesses that are not in the ballot sided with the vehicle in their last words.
int unheard_seconders(const Examination& examination, const Finding& finding) {
  if (const auto& dispute = finding.dispute) {
    return static_cast<int>(std::ranges::count_if(examination.unheard.accounts_of(dispute->claim.position),
                                                  [&](const Figure& own) {
                                                    return difference(finding.lie, own, dispute->claim) <
                                                           difference(finding.lie, own, dispute->reference);
                                                  }));
  }
  const auto look = std::ranges::find(examination.looks, finding.track, &Look::object);
  if (look == examination.looks.end()) return 0;
  return finding.lie == Lie::kPhantom ? look->unheard_seen : look->unheard_missed;
}

}  // namespace

bool speaks_for_vehicle(const Look* look, Lie lie) {
  if (lie == Lie::kPhantom) return look == nullptr || !is_lone(*look) || look->others.missed >= 2;
  if (look == nullptr) return false;
  return lie == Lie::kHidden ? look->listing != Listing::kNone || is_witnessed(look->others)
                             : can_show(*look, lie);
}

bool is_unproved(const Look& look, const Vote& vote, Lie lie) {
  const Ballot& others = look.others;
  if (lie == Lie::kHidden) return vote.nats > 0 && others.missed + 1 <= others.seen;
  if (!claims(look) && !lists(look)) return false;
  if (lie != Lie::kPhantom) return !is_witnessed(others) || (look.unheard_seen > 0 && !can_show(look, lie));
  return others.seen == 0 || others.seen + 1 <= others.missed + look.yet_to_speak;
}

void carry(Pair& pair, float span_s) {
  if (pair.length_s < kUpheldS || pair.length_s > pair.limit_s) return;
  pair.length_s += span_s;
  pair.interrupted = true;
}

bool may_be_seconded(const Examination& examination, const Finding& finding) {
  return examination.unheard.could_side(finding.lie == Lie::kHidden, finding.position, 0, 1) ||
         unheard_seconders(examination, finding) > 0;
}

bool Waiting::has_returned() const {
  return examination_.unheard_s > 0 ||
         (examination_.report.follows_loss && examination_.elapsed_s > kOverdueS);
}

// A witness that has yet to report says nothing against a run that witnesses upheld before the outage.
bool Waiting::awaits_witnesses(const Pair& pair, const Look* look) const {
  // Those that answer a phantom and don't refute it are no longer awaited.
  if (pair.lie == Lie::kPhantom && look != nullptr && look->others.missed >= 2) return false;
  return examination_.resuming && pair.has_run() && pair.length_s + pair.provisional_s >= kUpheldS &&
         pair.strength > kLoneRefusal;
}

int Waiting::majority_on(const Finding& finding) const {
  if (finding.dispute || (finding.lie == Lie::kHidden && finding.pace > 0)) return finding.margin;
  const auto look = std::ranges::find(examination_.looks, finding.track, &Look::object);
  if (look == examination_.looks.end()) return 1;
  // Any other lie is about an object that all of them see.
  return finding.lie == Lie::kHidden || finding.lie == Lie::kPhantom ? majority_of(*look)
                                                                     : std::max(look->others.seen - 1, 1);
}

// A run that was upheld goes on without those that have fallen silent, but not against those that are
// heard.
bool Waiting::must_wait(const Pair& pair, const Finding& finding) const {
  if (examination_.has_old_votes) return true;
  const bool hidden = finding.lie == Lie::kHidden;
  const bool upheld = pair.length_s >= kUpheldS && pair.strength >= 1;
  const int late = unheard_seconders(examination_, finding);
  if (upheld && late == 0) return false;
  // A miss's margin allows for them already.
  int needed = majority_on(finding) - (hidden && finding.pace > 0 ? 0 : late);
  // The silent keep a majority that they had, but a tie ends as it would if one of them had driven off.
  if (needed == 0 && late > 0 && examination_.unheard.has_fallen_silent(finding.track, !hidden)) needed = 1;
  const auto look = std::ranges::find(examination_.looks, finding.track, &Look::object);
  return examination_.unheard.could_side(hidden, finding.position, 0, needed) ||
         examination_.unheard.silenced_near(finding.position,
                                            look != examination_.looks.end() ? look->tracked_s : 0) >= needed;
}

bool Waiting::waits_only_for_absentees(const Finding& finding) const {
  return !finding.stands && !finding.unproved && !examination_.resuming && !examination_.has_old_votes &&
         majority_on(finding) > 0 && unheard_seconders(examination_, finding) == 0;
}

// Its finding may have lain a little way off.
bool Waiting::is_contestable(const Pair& pair, const Look* nearest) const {
  return examination_.contestable &&
         examination_.unheard.could_side(pair.lie == Lie::kHidden, pair.position, kFarthestMoveM,
                                         nearest != nullptr ? majority_of(*nearest) : 1);
}

// Whether the report may repeat the claim, and goes uncontradicted only for want of votes that have lapsed.
bool Waiting::lacks_its_accusers(const Pair& pair, const Look* look) const {
  if (look == nullptr)
    return pair.lie != Lie::kPhantom && pair.peak > 0 &&
           examination_.unheard.accounts_of(pair.position).size() >= 2;
  if (pair.lie == Lie::kPhantom)
    return claims(*look) && look->unheard_missed > 0 && is_unproved(*look, {}, pair.lie) &&
           look->others.missed + look->unheard_missed >= 2;
  const bool repeats = pair.lie == Lie::kHidden ? look->listing == Listing::kNone : claims(*look);
  return repeats && look->unheard_seen > 0 && !can_show(*look, pair.lie);
}

// A thinned list need not have repeated the false sighting by now, so its reports are no pause.
bool Waiting::still_stands(const Pair& pair, const Look* nearest) const {
  if (!pair.has_run()) return false;
  if (pair.lie == Lie::kPhantom)
    return examination_.sender.thinned && pair.quiet_s + scales_.heard_s < period_s(pair) + kOverdueS;
  return is_alteration(pair.lie) && pair.quiet_s == 0 && nearest != nullptr &&
         nearest->listing == Listing::kExcused;
}

// Of a phantom, whose pause has then yet to begin.
bool Waiting::may_go_on_unheard(const Pair& pair) const {
  return pair.relisted || still_stands(pair, nullptr);
}

float Waiting::period_s(const Pair& pair) const { return examination_.relisted_s[raw(pair.family)]; }

// A phantom's sighting that stands grows older in an outage. If it fell due there, or the outage took the
// witnesses' answer to it, no pause has begun. Nobody then knows when it is next due.
void Waiting::bridge_outage(Pair& pair) const {
  if (std::exchange(pair.relisted, false) || pair.provisional_s > 0 ||
      pair.quiet_s + examination_.elapsed_s > period_s(pair))
    pair.provisional_s += std::exchange(pair.quiet_s, 0);
  else
    pair.quiet_s += examination_.unheard_s;
}

bool Waiting::waits(Pair& pair, const Look* nearest) const {
  // A whole list takes back only its own time, or a hider could send one among many that may lack a part.
  if (examination_.loses_parts && pair.lie == Lie::kHidden && pair.provisional_s > scales_.heard_s) {
    pair.provisional_s = std::min(pair.provisional_s - scales_.heard_s, 2 * pair.limit_s);
    return true;
  }
  // Nobody knows what a lost listing said of the object, so a false account of it neither goes on nor ends.
  if (is_alteration(pair.lie) && nearest != nullptr && nearest->may_be_lost &&
      nearest->listing == Listing::kExcused) {
    pair.quiet_s += scales_.heard_s;
    return true;
  }
  const bool phantom = pair.lie == Lie::kPhantom;
  if (phantom && has_returned() && may_go_on_unheard(pair)) bridge_outage(pair);
  pair.relisted = pair.relisted && still_stands(pair, nearest);
  const bool stands = still_stands(pair, nearest);
  const bool unanswered = !speaks_for_vehicle(nearest, pair.lie);
  const bool in_doubt = is_contestable(pair, nearest);
  const bool lacks_accusers = lacks_its_accusers(pair, nearest);
  pair.orphaned = unanswered && (pair.orphaned || in_doubt || lacks_accusers);
  // A false account stands until it is given again, and a phantom that is given again waits for the
  // witnesses to return. That time counts if they then contradict it.
  if (stands && (!phantom || (unanswered && examination_.resuming))) {
    pair.provisional_s += scales_.heard_s + std::exchange(pair.quiet_s, 0);
    pair.relisted = phantom;
    return true;
  }
  // In doubt, a pair keeps to its object and waits.
  if (in_doubt) {
    pair.interrupted |= pair.has_run();
    // Just after a gap, a report may go uncontradicted only because the witnesses have yet to be heard.
    const bool after_gap = examination_.resuming || examination_.elapsed_s > 2 * kReportS;
    const bool blip = after_gap && unanswered && pair.lie == Lie::kHidden && examination_.recalled &&
                      pair.quiet_s < kLongestBlipS;
    if (stands || blip)
      pair.quiet_s += scales_.heard_s;
    else if (!after_gap || !unanswered)
      pair.provisional_s = std::max(pair.provisional_s - scales_.heard_s, 0.0F);
    else if (phantom && pair.has_run() && pair.quiet_s == 0)
      pair.provisional_s += scales_.heard_s;
    return true;
  }
  // So it does while those that contradicted it are not heard. The time counts if they then still do.
  if (!awaits_witnesses(pair, nearest) && lacks_accusers) {
    if (nearest == nullptr || !pair.has_run()) return true;
    pair.provisional_s += scales_.heard_s + (phantom ? std::exchange(pair.quiet_s, 0) : 0);
    return true;
  }
  if (nearest != nullptr && awaits_witnesses(pair, nearest) &&
      (phantom ? is_lone(*nearest)
               : pair.lie != Lie::kHidden && (nearest->may_stand || !can_show(*nearest, pair.lie)))) {
    carry(pair, scales_.step_s);
    pair.quiet_s = 0;
    return true;
  }
  // The object may have been listed in a report that the node dropped, so the run neither grows nor ends.
  if (nearest != nullptr && nearest->may_stand && pair.lie == Lie::kHidden && pair.has_run()) return true;
  return nearest == nullptr && awaits_witnesses(pair, nearest) && is_alteration(pair.lie);
}

float Waiting::pause_s(const Pair& pair, bool was_gone) const {
  if (pair.lie != Lie::kPhantom || !pair.has_run() || !was_gone) return 0;
  const bool goes_on = pair.flashes || pair.adrift_m > kPairGateM || may_go_on_unheard(pair);
  return goes_on ? 0 : pair.quiet_s + examination_.unheard_s;
}

bool Waiting::is_still_at_issue(const Pair& pair) const {
  return pair.peak > 0 && norm(pair.position - examination_.position) <= kJudgedRangeM;
}

// A poor view, or a stray sighting nearby, excuses that. It does not show the lie to be over.
bool Waiting::still_lacks(const Pair& pair, const Look* nearest) const {
  return nearest != nullptr && nearest->listing == Listing::kNone && is_still_at_issue(pair) &&
         pair.quiet_s < kLeftOpenS;
}

// Whether the votes on a disputed object have lapsed, and the vehicle is still there. The object may have
// gone, but failing radios look the same.
bool Waiting::is_left_open(const Pair& pair, const Look* nearest) const {
  if (pair.lie == Lie::kPhantom || !is_still_at_issue(pair)) return false;
  if (nearest != nullptr && (speaks_for_vehicle(nearest, pair.lie) || nearest->others.sure >= 2))
    return false;
  return pair.orphaned || pair.quiet_s < kLeftOpenS || examination_.unheard.loses_reports_near(pair.position);
}

}  // namespace harborline::judge
