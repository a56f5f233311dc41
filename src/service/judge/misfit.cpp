#include "judge/misfit.h"

#include <absl/container/inlined_vector.h>

#include <cstring>

#include "base/contains.h"
#include "judge/rule_parameters.h"
#include "sight/likeness.h"

namespace harborline::judge {
namespace {

// A sighting lies on an object less and less up to this far off. More allows for poorer sensors, and tells
// the cars of a queue apart less well.
constexpr float kReachM = 1.6F;
// A sighting this near its object is close. A lone one is astray if the report lacks an object within the
// second.
constexpr float kCloseM = 1.3F;
constexpr float kAstrayWithinM = 10;
// The largest shift of a quick search, or with a turn, and the turns of a thorough one. More costs more.
constexpr float kUsualShiftM = 32;
constexpr std::array<float, 11> kTurnsDeg{0, 4, -4, 8, -8, 12, -12, 16, -16, 20, -20};
// A shift may lay a queue on itself, but no turn does. So none is tried for a report that fits as well as
// this, where each clear miss counts for half a sighting that doesn't.
constexpr float kUnturnedShare = 0.7F;
// A move that takes the sightings less far than this is alignment's business.
constexpr float kLeastMoveM = 1;
// The nearest sightings are searched with. Each of the first few is laid on every object in turn, and a move
// is worth fitting if it puts most of the probes on objects too.
constexpr std::size_t kMostSightings = 48;
constexpr std::size_t kAnchors = 3;
constexpr std::size_t kProbes = 8;
// It must also lay them nearly as closely as they lie now, and only the closest few moves are fitted. More of
// either costs more in a crowd, where any move puts probes on somebody.
constexpr float kProbeSlack = 1;
constexpr std::size_t kMostFitted = 8;
// The share of the sightings that a move must lay on objects. More overlooks an error where few are
// witnessed.
constexpr float kLaidShare = 0.7F;
// The sum of the sightings' gains over its standard deviation. If n gain alike and none loses, that is the
// root of n: so it takes three. Two will do to be lenient, as with a report whose sigma covers the move.
constexpr float kClearly = 1.65F;
constexpr float kLeniently = 1.3F;
// A shift of this length among so many objects adds 1 to that variance, since more could fit by chance.
constexpr float kChanceShiftM = 12;
constexpr float kChanceObjects = 20;
constexpr float kPoorSigmaM = 1;
// Of the gains but the greatest, since one object alone may be a lie. Less takes noise for a misfit in a yard
// with marked bays.
constexpr float kLeastSum = 0.8F;
constexpr float kUndeniedShare = 0.15F;
constexpr float kLeastShared = 1;   // A vehicle that shares no more with either side takes none.
constexpr float kLeastGain = 0.1F;  // Of a sighting that is mended.
// Of a sighting among decks. More overlooks more errors, and less takes one queue for the one above it.
constexpr float kMostLoss = 0.5F;

// A turn about the vehicle, and then a shift. Places are relative to the vehicle.
struct Move {
  Vec2 shift;
  Vec2 turn{0, 1};

  Vec2 operator()(Vec2 place) const { return turned(place, turn) + shift; }
};

// The share of the word on an object that would be for it, if the vehicle listed it.
float belief_in(const Ballot& others) {
  const float missed = std::min<float>(others.missed, others.miss_nats / kCoveredNats);
  return (others.seen + 1.0F) / (others.seen + 1.0F + missed);
}

// Two bits for each half metre square: whether a person or rider, and whether a vehicle, may be within
// kReachM.
class Raster {
 public:
  static unsigned sorts_of(const Figure& figure) {
    return figure.kind == ObjectClass::kUnknown ? 3 : 2 - is_small(figure);
  }
  // A place in fixed point, so that one addition moves it. Places repeat every 128 m.
  static std::uint32_t code_of(Vec2 place) {
    return (static_cast<std::uint32_t>(static_cast<int>(place.x * 512)) << 16) +
           static_cast<int>(place.y * 512);
  }
  // It must be in the looks' range.
  void add(Vec2 place, unsigned sorts) {
    const std::uint32_t cell = cell_of(code_of(place - Vec2{kHalfStampM, kHalfStampM}));
    for (std::uint32_t row = 0; row < 8; ++row) {
      std::uint32_t bits = 0;
      std::memcpy(&bits, &bytes_[cell / 4 + 64 * row], sizeof bits);
      bits |= 0x5555 * sorts << 2 * (cell % 4);
      std::memcpy(&bytes_[cell / 4 + 64 * row], &bits, sizeof bits);
    }
  }
  bool has(std::uint32_t code, unsigned sorts) const {
    return (bytes_[cell_of(code) / 4] >> 2 * (cell_of(code) % 4) & sorts) != 0;
  }

 private:
  static constexpr float kHalfStampM = 1.75F;
  static_assert(kReachM < kHalfStampM && kLookRangeM + kReachM < 60);
  static std::uint32_t cell_of(std::uint32_t code) {
    return ((code >> 16 & 0xFF00) | (code >> 8 & 0xFF)) ^ 0x8080;
  }

  std::array<std::uint8_t, 256 * 64> bytes_{};
};

// The objects that witnesses see, in square cells. Each is in every cell from which it could be reached.
class Targets {
 public:
  struct Hit {
    const Look* look = nullptr;
    Vec2 place;
    float closeness = 0;  // From 0 at kReachM to 1.
  };

  explicit Targets(const Examination& examination) {
    const LookList& looks = examination.looks;
    all_.reserve(looks.size() + looks.scenery.size());
    next_.resize(kCorners.size() * all_.capacity());
    first_.fill(-1);
    for (const Look& look : looks) add(look, look.reference.position - examination.position);
    for (const auto& [position, prop] : looks.scenery) add(prop->look, position - examination.position);
  }

  std::span<const Hit> all() const { return all_; }
  const Raster& raster() const { return raster_; }

  // The nearest that the sighting could be of, if it were at this place.
  Hit under(const Look& sighting, Vec2 place) const {
    if (norm_squared(place) > square(kLookRangeM)) return {};
    // The nearest of all is found with no branch, and is most often the one.
    const Hit hit = nearest(place, [](const Look& /*object*/) { return true; });
    const auto suits = [&](const Look& object) { return may_be_of(sighting, object); };
    return hit.look == nullptr || suits(*hit.look) ? hit : nearest(place, suits);
  }

 private:
  static constexpr int kCells = static_cast<int>(kLookRangeM / kReachM) + 4;  // Along each side.
  static constexpr std::array kCorners{0, 1, kCells, kCells + 1};

  static bool may_be_of(const Look& sighting, const Look& object) {
    return (sighting.listing == Listing::kOwnBody || confusable(sighting.claim, object.reference)) &&
           in_step(sighting.claim, object.reference);
  }
  Hit nearest(Vec2 place, auto suits) const {
    int best = 0;
    float most = 0;
    for (int link = first_[cell_of(place)]; link >= 0; link = next_[link]) {
      const Hit& target = all_[link / kCorners.size()];
      const float closeness = 1 - norm_squared(target.place - place) / square(kReachM);
      const Mask better = mask_if(closeness > most && suits(*target.look));
      best = choose(better, link, best);
      most = choose(better, closeness, most);
    }
    if (most <= 0) return {};
    const Hit& target = all_[best / kCorners.size()];
    return {target.look, target.place, most};
  }
  static int cell_of(Vec2 place) {
    const Vec2 cell = place * (1 / (2 * kReachM)) + Vec2{kCells, kCells} * 0.5F;
    return static_cast<int>(cell.x) * kCells + static_cast<int>(cell.y);
  }
  void add(const Look& look, Vec2 place) {
    if (look.others.seen == 0 || norm_squared(place) > square(kLookRangeM + kReachM)) return;
    const int cell = cell_of(place - Vec2{kReachM, kReachM});
    for (std::size_t link = kCorners.size() * all_.size(); const int corner : kCorners) {
      next_[link] = std::exchange(first_[cell + corner], link);
      ++link;
    }
    all_.push_back({&look, place});
    raster_.add(place, Raster::sorts_of(look.reference));
  }

  std::vector<Hit> all_;
  std::vector<int> next_;
  std::array<int, std::size_t{kCells} * kCells> first_;
  Raster raster_;
};

// An object on which an anchor is being tried.
struct Trial {
  std::uint32_t code;
  std::uint16_t object;
  std::int16_t spare;  // So many more probes may find nothing.
};

struct Candidate {
  Move move;
  float closeness;  // Of the probes together.
};

struct Sighting {
  const Look* look;
  Vec2 place;
  Targets::Hit as_it_is;
};

float worth_of(const Targets::Hit& hit) {
  return hit.look == nullptr ? 0 : hit.closeness * belief_in(hit.look->others);
}

// Among decks nothing is denied or missed, so no sighting is believed less for being out of place. What
// shows that is an object that the report lacks, right under the moved sighting. Chance gives looser fits.
float gain_among_decks(const Sighting& sighting, const Targets::Hit& hit) {
  if (hit.look == nullptr) return -kMostLoss;
  if (hit.look->listing == Listing::kNone) return 2 * square(hit.closeness) - 1;
  return std::clamp(2 * (square(hit.closeness) - square(sighting.as_it_is.closeness)), -kMostLoss, 0.0F);
}

class Search {
 public:
  Search(const Examination& examination, std::span<const Glance> glances, Effort effort)
      : looks_(examination.looks),
        glances_(glances),
        targets_(examination),
        origin_(examination.position),
        effort_(effort),
        among_decks_(examination.among_decks) {
    if (owns_to_a_poor_position(examination)) owned_m_ = kOwnedSigmas * examination.report.sigma_m;
    for (const Look& look : examination.looks.claimed()) {
      const Vec2 place = look.claim.position - examination.position;
      if ((claims(look) || lists(look)) && norm_squared(place) < square(kLookRangeM))
        sightings_.push_back({&look, place, targets_.under(look, place)});
    }
    std::ranges::sort(sightings_, {}, [](const Sighting& one) { return norm_squared(one.place); });
    sightings_.resize(std::min(sightings_.size(), kMostSightings));
  }

  std::optional<Misfit> run() {
    float least = -kProbeSlack;
    for (const Sighting& probe : first(kProbes)) least += worth_of(probe.as_it_is);
    for (const float turn_deg :
         std::span(kTurnsDeg).first(effort_.thorough && may_be_turned() ? kTurnsDeg.size() : 1))
      try_shifts(direction_of(turn_deg), least);
    std::ranges::stable_sort(candidates_, std::greater{}, &Candidate::closeness);
    for (const Candidate& candidate : candidates_) {
      if (fitted_.size() < kMostFitted) fit(candidate.move);
    }
    return best_gain_ > 0 ? std::optional(describe(best_)) : std::nullopt;
  }

 private:
  std::span<const Sighting> first(std::size_t most) const {
    return std::span(sightings_).first(std::min(most, sightings_.size()));
  }

  // Nothing is known of the view of scenery.
  float missed_share(const Look& look) const {
    if (look.listing != Listing::kNone || !looks_.holds(look)) return 0;
    return std::min(glances_[looks_.index_of(look)].unweighed_nats / kCoveredNats, 1.0F);
  }

  int fewest_laid() const { return static_cast<int>(first(kProbes).size() - first(kProbes).size() * 2 / 5); }

  bool may_be_turned() const {
    float worth = 0;
    auto most = static_cast<float>(sightings_.size());
    for (const Sighting& sighting : sightings_) worth += worth_of(sighting.as_it_is);
    for (const Targets::Hit& object : targets_.all()) most += missed_share(*object.look) / 2;
    return among_decks_ || worth < kUnturnedShare * most;
  }

  // Finds the moves that lay the probes on objects with at least this closeness together.
  void try_shifts(Vec2 turn, float least) {
    const std::span<const Sighting> probes = first(kProbes);
    const int count = static_cast<int>(probes.size());
    const int needed = std::max(fewest_laid(), static_cast<int>(std::ceil(least)));
    const float most_m = effort_.thorough && turn.x == 0 ? kLookRangeM : kUsualShiftM;
    // Of so many anchors, one at least is laid on its object.
    for (const Sighting& anchor : first(std::min<std::size_t>(kAnchors, count - needed + 1))) {
      const Vec2 from = turned(anchor.place, turn);
      // With no branches, since no processor could predict which are left after each probe.
      Trial* end = trials_.data();
      for (std::uint16_t index = 0; const Targets::Hit& object : targets_.all()) {
        *end = {Raster::code_of(object.place), index++, static_cast<std::int16_t>(count - needed)};
        end += norm_squared(object.place - from) <= square(most_m);
      }
      for (const Sighting& probe : probes) {
        if (&probe == &anchor) continue;
        const unsigned sorts =
            probe.look->listing == Listing::kOwnBody ? 3 : Raster::sorts_of(probe.look->claim);
        const std::uint32_t offset = Raster::code_of(turned(probe.place - anchor.place, turn));
        for (const auto [code, object, spare] :
             std::span(trials_.data(), std::exchange(end, trials_.data()))) {
          const int left = spare - 1 + targets_.raster().has(code + offset, sorts);
          *end = {code, object, static_cast<std::int16_t>(left)};
          end += left >= 0;
        }
      }
      for (const Trial& trial : std::span(trials_.data(), end))
        consider({targets_.all()[trial.object].place - from, turn}, least);
    }
  }

  void consider(const Move& move, float least) {
    auto most = static_cast<float>(first(kProbes).size());
    float shared = 0;
    float laid = 0;
    Vec2 errors;
    for (const Sighting& probe : first(kProbes)) {
      const Targets::Hit hit = targets_.under(*probe.look, move(probe.place));
      most -= 1 - hit.closeness;
      if (hit.look != nullptr) {
        // What the errors share is the anchor's own, which a fit takes out.
        errors += hit.place - move(probe.place);
        shared = norm_squared(errors) / (++laid * square(kReachM));
      }
      if (most + shared < least) return;
    }
    if (laid >= static_cast<float>(fewest_laid())) candidates_.push_back({move, most + shared});
  }

  void fit(Move move) {
    const auto is_the_same = [&](const Move& other) {
      return norm_squared(other.shift - move.shift) < square(kReachM / 2) &&
             std::abs(cross(other.turn, move.turn)) < kTurnsDeg[1] / 2 * kRadiansPerDegree;
    };
    if (std::ranges::any_of(fitted_, is_the_same)) return;
    fitted_.push_back(move);
    move = refit(refit(move));
    if (const float gain = gain_of(move); gain > best_gain_)
      std::tie(best_, best_gain_) = std::pair(move, gain);
  }

  // Least squares over the sightings that the move lays on objects.
  Move refit(const Move& move) const {
    float weight = 0;
    Vec2 from, to, turn;
    for (const Sighting& sighting : sightings_) {
      const auto [object, place, closeness] = targets_.under(*sighting.look, move(sighting.place));
      if (object == nullptr) continue;
      weight += closeness;
      from += sighting.place * closeness;
      to += place * closeness;
      turn += Vec2{cross(place, sighting.place), dot(place, sighting.place)} * closeness;
    }
    if (weight == 0) return move;
    // The last term keeps the turn as it was where the sightings are too close together to give one.
    turn += Vec2{cross(to, from), dot(to, from)} * (-1 / weight) + move.turn * square(kReachM);
    turn = turn * (1 / norm(turn));
    return {(to - turned(from, turn)) * (1 / weight), turn};
  }

  // Calls `visit` with each sighting, what the move lays it on, and how much better that fits. An object
  // takes one sighting. Where a move takes a sighting out of the looks' range, nothing is known of it.
  void lay(const Move& move, auto visit) const {
    std::array<const Look*, kMostSightings> taken{};
    std::size_t count = 0;
    for (const Sighting& sighting : sightings_) {
      const Vec2 place = move(sighting.place);
      if (norm_squared(place) > square(kLookRangeM)) continue;
      Targets::Hit hit = targets_.under(*sighting.look, place);
      if (contains(std::span(taken).first(count), hit.look)) hit = {};
      taken[count++] = hit.look;
      visit(sighting, hit.look, among_decks_ ? gain_among_decks(sighting, hit) : gain_of(sighting, hit));
    }
  }

  float gain_of(const Sighting& sighting, const Targets::Hit& hit) const {
    // What nobody else sees or denies may well be there, so it says less that a move finds it an object.
    const Ballot& others = sighting.look->others;
    const float share = owned_m_ == 0 && others.seen == 0 && sighting.as_it_is.look == nullptr
                            ? std::lerp(1.0F, kUndeniedShare, belief_in(others))
                            : 1;
    const float missed = hit.look != nullptr ? missed_share(*hit.look) : 0;
    return (worth_of(hit) * (1 + missed) - worth_of(sighting.as_it_is)) * share;
  }

  // Zero unless the report fits clearly better.
  float gain_of(const Move& move) const {
    float sum = 0;
    float squares = 0;
    float greatest = 0;
    float laid = 0;
    float count = 0;
    float moved_m = 0;
    bool puts_it_back = false;
    lay(move, [&](const Sighting& sighting, const Look* object, float gain) {
      sum += gain;
      greatest = std::max(greatest, gain);
      squares += square(gain);
      laid += object != nullptr ? 1 : 0;
      count += 1;
      puts_it_back |= sighting.look->listing == Listing::kOwnBody && object != nullptr &&
                      (object->was_own_body | object->was_its_spot |
                       ((object != sighting.look) & (norm(move.shift) < owned_m_)));
      moved_m += norm(move(sighting.place) - sighting.place);
    });
    const bool owned = moved_m < owned_m_ * count;
    const float chance = owned
                             ? 0
                             : norm_squared(move.shift) / square(kChanceShiftM) *
                                   std::min(static_cast<float>(targets_.all().size()) / kChanceObjects, 1.0F);
    // In an even lane only one end gains. That is no chance if the vehicle has changed places with a car,
    // or owns to an error that could put it on one.
    const bool better = puts_it_back ? sum > kLeastSum / 2
                                     : sum > (owned || effort_.lenient ? kLeniently : kClearly) *
                                                   std::sqrt(squares + chance) &&
                                           sum - greatest > kLeastSum;
    return better && laid >= kLaidShare * count && moved_m >= kLeastMoveM * count ? sum : 0;
  }

  Misfit describe(const Move& move) const {
    Misfit misfit;
    lay(move, [&](const Sighting& sighting, const Look* object, float gain) {
      misfit.own.push_back(origin_ + sighting.place);
      misfit.mended.push_back(origin_ + move(sighting.place));
      if (gain >= kLeastGain)
        misfit.explained.insert(misfit.explained.end(), {sighting.look->object, object->object});
    });
    if (std::abs(move.turn.x) < kTurnsDeg[1] * kRadiansPerDegree) misfit.shift = move.shift;
    return misfit;
  }

  const LookList& looks_;
  std::span<const Glance> glances_;
  Targets targets_;
  Vec2 origin_;
  Effort effort_;
  bool among_decks_;
  absl::InlinedVector<Sighting, 2 * kMostSightings> sightings_;  // Nearest first.
  float owned_m_ = 0;  // The error of position that the report owns to.
  absl::FixedArray<Trial, 1024> trials_{targets_.all().size()};
  std::vector<Candidate> candidates_;
  absl::InlinedVector<Move, kMostFitted> fitted_;
  Move best_;
  float best_gain_ = 0;
};

// How many of the places the layout has too. It favours exact matches, so as to tell a queue's cars apart.
float shared_by(const Layout& places, const Layout& layout) {
  float shared = 0;
  for (const Vec2 place : places) {
    float nearest_m2 = square(kReachM);
    for (const Vec2 other : layout) nearest_m2 = std::min(nearest_m2, norm_squared(other - place));
    shared += square(1 - nearest_m2 / square(kReachM));
  }
  return shared;
}

// `may_pair` is asked of a lone sighting and an object that the report lacks.
Fit fit_by(std::span<const Look> looks, auto may_pair) {
  Fit fit;
  absl::InlinedVector<const Look*, kMostSightings> lone;
  for (const Look& look : looks) {
    if (!claims(look)) continue;
    const auto is_close = [](Vec2 error) { return norm_squared(error) < square(kCloseM); };
    fit.close += (look.others.seen >= 2) & (is_close(look.claim.position - look.reference.position) ||
                                            is_close(error_of(look.claim, look)));
    // What it has kept listing since another witness saw it too has not gone astray.
    if (look.others.seen == 0 && (look.before != Before::kListed || look.since_seconded_s > kStillSeenS))
      lone.push_back(&look);
  }
  // So few astray would decide nothing.
  if (2 * std::ssize(lone) < fit.close) return fit;
  for (const Look& look : looks) {
    if (claims(look) || lists(look) || look.others.seen < 2) continue;
    const auto* partner = std::ranges::find_if(lone, [&](const Look* one) {
      return norm_squared(one->claim.position - look.reference.position) < square(kAstrayWithinM) &&
             confusable(one->claim.kind, look.reference.kind) && may_pair(*one, look);
    });
    if (partner == lone.end()) continue;
    ++fit.astray;
    lone.erase(partner);
  }
  return fit;
}

}  // namespace

Fit fit_of(std::span<const Look> looks) {
  return fit_by(looks, [](const Look& /*lone*/, const Look& /*lacked*/) { return true; });
}

int undisputed_strays(const LookList& looks, std::span<const Glance> glances) {
  // No view is worked out of what is excused, so that may be in sight.
  const auto is_disputed = [&](const Look& lone, const Look& lacked) {
    return lone.others.missed > 0 || glances[looks.index_of(lacked)].unweighed_nats > 0 ||
           lacked.before == Before::kListed || lacked.listing == Listing::kExcused;
  };
  return fit_of(looks).astray - fit_by(looks, is_disputed).astray;
}

bool owns_to_a_poor_position(const Examination& examination) {
  return examination.report.sigma_m > std::min(examination.sender.profile.max_sigma_m, kPoorSigmaM);
}

std::optional<Misfit> find_misfit(const Examination& examination, std::span<const Glance> glances,
                                  Effort effort) {
  return Search(examination, glances, effort).run();
}

int outnumbered_by(const Misfit& misfit, std::span<const Layout> others) {
  int ours = 1;
  int theirs = 0;
  for (const Layout& layout : others) {
    const float own = shared_by(misfit.own, layout);
    const float mended = shared_by(misfit.mended, layout);
    ours += own > std::max(mended, kLeastShared) ? 1 : 0;
    theirs += mended > std::max(own, kLeastShared) ? 1 : 0;
  }
  return theirs < 2 ? -1 : theirs - ours;
}

}  // namespace harborline::judge
