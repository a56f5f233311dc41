// The boundary between the tracker, which says what a vehicle and the others saw, and the judge.
// Places and directions are on the city's plane, aligned, and at the instant of the report.
#pragma once

#include <absl/container/fixed_array.h>

#include <bit>
#include <cmath>
#include <functional>
#include <optional>
#include <span>
#include <vector>

#include "city/levels.h"
#include "model/account.h"
#include "model/report.h"
#include "sight/shadows.h"
#include "trust/kinds.h"

namespace harborline::trust {

// Each track this near the vehicle gets a look or is scenery, and each that it listed gets a look.
inline constexpr float kLookRangeM = 56;
// A vehicle whose centre is this near a sensor stands over it.
inline constexpr float kOverSensorM = 2.3F;

// An object as one vehicle listed it, or as several agree on it.
struct Figure {
  Vec2 position;
  Vec2 velocity;
  Vec2 axis;  // A unit vector along its length, or zero if that is not known.
  Size size;  // Zero where nobody measured it.
  ObjectClass kind{};
  alignas(2) bool has_velocity = false;  // So that no padding ends the struct, which would slow assignments.
  bool has_height = true;                // If not, any height in `size` is only its class's.
};

// What is said of an object's shape that no two witnesses bear out. Zero where nothing is. It may cast a
// shadow, and is never held against a vehicle.
struct Hearsay {
  Vec2 axis;
  Size size;
  ObjectClass kind{};
};

// What independent witnesses now say of an object, without the judged vehicle's own group.
struct Ballot {
  std::uint8_t seen = 0;    // A connected vehicle sees itself.
  std::uint8_t sure = 0;    // Those of `seen` whose confidence was at least their profile's least.
  std::uint8_t sized = 0;   // Those of `seen` that measured its box, and agree on it.
  std::uint8_t missed = 0;  // They cast a miss: the judge gave their look some `miss_nats`.
  float seen_weight = 0;    // Sums of trust.
  float missed_weight = 0;
  float miss_nats = 0;     // The sum over those that missed it.
  float surest_nats = 0;   // At most the sum over the two surest of them.
  std::uint8_t blind = 0;  // Those of `missed` whose view is so poor or doubtful that they only count a head.

  int deniers() const { return missed - blind; }
};

// Whether the vehicle listed the object in its report before this one, or before a break in the judging.
// It did perhaps, if it then listed something that could have come there.
enum class Before : std::uint8_t { kUnlisted, kListed, kPerhaps, kUnknown };

enum class Listing : std::uint8_t {
  kNone,
  kListed,   // If in several parts, the claim is the box that holds them all.
  kOwnBody,  // The object is the vehicle itself.
  kExcused,  // It is inside a merged box of people, or a thinned list may leave it out just now.
};

// One track, beside what one report says of it.
struct Look {
  ObjectId object{};
  Listing listing{};
  Before before{};
  std::uint16_t slot = 0;  // Of its track.
  Ballot others;
  // From the others' sightings. Where they have none, it is the track as it stands. Of an object that two
  // witnesses see, it has only what two of them give.
  Figure reference;
  Hearsay hearsay;
  float sigma_m = 0;     // Of the reference's position, on each axis.
  float age_s = 0;       // Since any vehicle listed it.
  float tracked_s = 0;   // Since its track began, up to 25 s.
  float examined_s = 0;  // Since two witnesses first saw it, or missed it in a good view, likewise.
  bool awaited =
      false;  // Its sender has fallen silent, and its next report will be judged by the votes on it.
  std::uint8_t yet_to_speak = 0;  // At most so many witnesses near it, that are not in `others`, may deny it.
  std::uint8_t unheard_seen = 0;  // Such witnesses' last words on it. The misses are among `yet_to_speak`.
  std::uint8_t unheard_missed = 0;
  std::uint8_t covering = 0;  // Of the others that miss it, those with a good view.
  bool upheld = false;  // Three witnesses and most of the votes were for it lately, and not only at first.
  bool rests_on_outvoted = false;  // It is missed, and no two see it but those who lost other counts.
  std::uint8_t reporters = 0;      // Other vehicles whose current reports list it, with weight or without.
  // Since two independent witnesses, other than this vehicle's group if that is known, last saw it at once.
  float since_witnessed_s = 0;
  float since_seconded_s = INFINITY;  // The same, counting this vehicle.
  Figure claim;  // With kListed and kOwnBody, and where a thinned list listed it earlier.
  // How far off its last report put the object. Zero if that lacked it, or this one is close.
  Vec2 last_error;
  // Of a far sighting that witnesses deny: near it they see a like object, which the report lacks.
  bool may_be_misplaced = true;
  bool has_turned = false;  // Its last report gave the object the witnesses' heading, and this one does not.
  bool was_own_body = false;  // Of an unlisted object: its last report said that this was the vehicle itself.
  // It may have been listed in a report that was not heard here, so the vehicle does not answer for it.
  bool may_stand = false;
  bool on_its_spot =
      false;             // Another connected vehicle says that it is this object, which touches the sensor.
  bool remote = false;   // Had the report not listed it, it would be scenery. So it is no fair sample.
  float confidence = 1;  // As the vehicle gave it.

  // The judge fills these in, for an object that the vehicle didn't list. They are its vote.
  float miss_nats = 0;        // How surprising the miss of a real object would be. Zero casts no vote.
  bool covered = false;       // Its view was good enough to count it among the scene's witnesses.
  bool inconclusive = false;  // Its sensors may not detect such a thing, so no scene refutes it on this vote.
  bool plain = false;         // Nothing was in the way, though the object may be far off.
  bool contested = false;  // It is a vehicle that few see, and the report denies such a one in a good view.

  // The reference, with the hearsay.
  Figure likeliest() const {
    Figure figure = reference;
    if (hearsay.axis != Vec2{}) figure.axis = hearsay.axis;
    if (hearsay.size.length > 0) figure.size = hearsay.size;
    if (hearsay.kind != ObjectClass::kUnknown) figure.kind = hearsay.kind;
    return figure;
  }
};

inline bool claims(const Look& look) {
  return look.listing == Listing::kListed || look.listing == Listing::kOwnBody;
}

inline bool is_measured(const Look& look) { return look.others.sized >= 2 && look.reference.size.length > 0; }

// A thinned list's earlier sightings still stand.
inline bool lists(const Look& look) {
  return look.listing == Listing::kListed ||
         (look.listing == Listing::kExcused && look.claim.position != Vec2{});
}

// An object in a crowd, as it was at the end of the last round.
struct alignas(64) Prop {
  sight::Box likeliest;  // With no axis, it lies along each vehicle's own road.
  bool has_largest = false;
  Look look;
  sight::Box largest;
};

// What many nearer witnesses answer for, and this report says nothing of. It still casts its shadow.
struct Scenery {
  Vec2 position;
  const Prop* prop = nullptr;
};

// A report's looks, with their places in columns, so that a rule about an object's neighbours reads no
// others.
class LookList : public std::span<Look> {
 public:
  static constexpr std::size_t kLanes = 64;
  struct Block {
    std::array<float, kLanes> x, y;
    std::array<float, kLanes> extent_m;  // No box that the others' word gives the object reaches farther.
  };
  struct Disc {
    Vec2 centre;
    float radius_m;
    float extents;  // Of each object, that are added to the radius.
  };
  // Some of the looks, in order. It is its own iterator.
  class Near {
   public:
    using value_type = Look;
    using difference_type = std::ptrdiff_t;

    Near(const LookList& looks, Disc disc, std::size_t among) : looks_(&looks), disc_(disc), among_(among) {
      search_on();
    }
    Near begin() const { return *this; }
    static std::default_sentinel_t end() { return {}; }
    bool operator==(std::default_sentinel_t /*end*/) const { return bits_ == 0; }
    Look& operator*() const { return (*looks_)[(searched_ - 1) * kLanes + std::countr_zero(bits_)]; }
    void operator++(int) { ++*this; }
    Near& operator++() {
      bits_ &= bits_ - 1;
      if (bits_ == 0) search_on();
      return *this;
    }

   private:
    void search_on();

    const LookList* looks_;
    Disc disc_;
    std::size_t among_;         // The first so many.
    std::size_t searched_ = 0;  // Blocks.
    std::uint64_t bits_ = 0;    // What is left of the last of them.
  };

  LookList() : LookList(nullptr, 0) {}
  LookList(Look* first, std::size_t count);
  LookList(std::ranges::contiguous_range auto& looks)  // NOLINT(google-explicit-constructor)
      : LookList(looks.data(), looks.size()) {}

  // Those whose references are within so far of the place.
  Near near(Vec2 place, float radius_m) const { return {*this, {place, radius_m, 0}, size()}; }
  // At least those whose boxes come so near.
  Near reaching(Vec2 place, float radius_m, bool claimed_only = false) const {
    return {*this, {place, radius_m, 1}, claimed_only ? claimed_ : size()};
  }
  // At least those that have a claim.
  std::span<Look> claimed() const { return first(claimed_); }
  // The look's reference has changed, or it has gained a claim.
  void note(const Look& look);

  std::span<const Scenery> scenery;
  // Of all of an object's witnesses, at the end of the last round.
  std::function<std::span<const Account>(const Look&)> accounts = [](const Look& /*look*/) {
    return std::span<const Account>{};
  };

 private:
  absl::FixedArray<Block, 10> blocks_;
  std::size_t claimed_ = 0;
};

// How a whole report fitted the witnesses' objects, after alignment.
struct Fit {
  int close = 0;   // Sightings that lie on an object that witnesses see.
  int astray = 0;  // Sightings that lie on none, near one that the report then lacks.
};

struct Lister {
  Standpoint standpoint;
  bool is_witness = false;     // It has weight, and is independent of the judged vehicle.
  std::vector<Vec2> vehicles;  // Where it sees the others, apart from this object.
};

// The witnesses that are not in the ballots. What they could say counts neither against a vehicle nor for it.
class Unheard {
 public:
  virtual ~Unheard() = default;

  // Whether `needed` that a fault keeps away could say so of an object within `within_m` of the place.
  virtual bool could_see(Vec2 /*place*/, float /*within_m*/, int needed) const { return needed <= 0; }
  virtual bool could_deny(Vec2 /*place*/, float /*within_m*/, int needed) const { return needed <= 0; }
  // What each of those whose votes have lapsed, or came too late, last listed near the place. It is slow.
  virtual std::vector<Figure> accounts_of(Vec2 /*place*/) const { return {}; }
  // Whether a last word for the object, or against it, is from one that has missed its next report too.
  virtual bool has_fallen_silent(ObjectId /*object*/, bool /*seen*/) const { return false; }
  // Whether a witness within sight of the place has lately lost reports, and so perhaps listings. It is slow.
  virtual bool loses_reports_near(Vec2 /*place*/) const { return false; }
  // How many within sight of the place fell silent at one instant, at least so long ago. It is slow.
  virtual int silenced_near(Vec2 /*place*/, float /*ago_s*/) const { return 0; }

  // Whether so many could side with a vehicle that is taken to have missed an object, or to have listed one.
  bool could_side(bool with_a_miss, Vec2 place, float within_m, int needed) const {
    return with_a_miss ? could_deny(place, within_m, needed) : could_see(place, within_m, needed);
  }
};

inline const Unheard kNobody;

// The places of all that one vehicle lists.
using Layout = std::vector<Vec2>;

// What an object that is a witness itself says of the judged vehicle.
enum class Regard : std::uint8_t {
  kNone,    // It lists it, or is no independent witness.
  kOmits,   // It doesn't list it, and may not be looking that way.
  kMisses,  // It misses it in a view that it claims to have.
};

// What became of the witnesses that were missing when a run reached its limit.
enum class Absence : std::uint8_t {
  kUnexplained,  // Some may have been there, and nobody will know what they saw.
  kLasts,
  kOfNobody,  // The fault has ended, and none has turned up.
};

class ClutterMemory;
class StandingViews;
class StandingWalls;

// One report, as the judge needs it.
struct Examination {
  const Identity& sender;
  const Report& report;
  Vec2 position;        // Of the vehicle.
  Vec2 ahead;           // A unit vector: its stated heading.
  float elapsed_s = 0;  // By the node's clock, since its last judged report, here or elsewhere.
  Fit fit;
  LookList looks;
  StandingViews* standing = nullptr;  // From its last reports, if any are kept.
  StandingWalls* walls = nullptr;     // The same.
  // From the instant that its last judged report described to this one's. It may be negative.
  float moved_s = elapsed_s;
  const Unheard& unheard = kNobody;
  bool contestable =
      false;  // Those could contradict something that it says, so it earns and teaches nothing.
  Absence absence{};
  bool resuming = false;  // The judging here has begun so lately that slow witnesses may have no votes yet.
  float unheard_s = 0;    // Of `elapsed_s`, in which it would have sent reports, and none was judged.
  float interval_s = 0;   // A gap between its reports that is usual of late, or that its rules allow.
  float least_interval_s = INFINITY;  // The lesser of its last two gaps.
  ByFamily<float> relisted_s{};       // A sighting may stand for so long before it is given again.
  // For so long, its thinned list has lost reports too often to show that it omits anything.
  float broken_s = 0;
  bool recalled = false;  // What it listed before is known only from its dossier.
  // The other vehicles that list an object. It is slow.
  std::function<std::vector<Lister>(const Look&)> listers{};
  // What each other group nearby lists, with weight or without. It is slow too.
  std::function<std::vector<Layout>()> layouts{};
  std::function<Regard(const Look&)> regard{};
  std::function<VehicleId(const Look&)> occupant{};  // Of an object that has a regard.
  ClutterMemory* clutter = nullptr;                  // From its last reports, if any are kept.
  // Tracks that it has listed and then dropped, before witnesses could vote on them.
  std::vector<ObjectId>* unanswered = nullptr;
  bool among_decks = false;  // What the report lacks or adds may all be on a level above or below it.
};

}  // namespace harborline::trust
