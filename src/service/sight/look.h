// One track, beside what one report and the others say of it.
// Places and directions are on the city's plane, aligned, and at the instant of the report.
#pragma once

#include <cmath>
#include <optional>
#include <span>

#include "model/report.h"
#include "sight/kinds.h"

namespace harborline::sight {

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

inline std::optional<Family> family_of(const Figure& figure) {
  return family_of(figure.kind, figure.size.length);
}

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
  std::uint8_t missed = 0;  // They cast a miss: their votes have some nats.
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
  std::uint16_t slot = 0, generation = 0;  // Of its track.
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
  bool was_its_spot = false;  // The same of any earlier report, if no other vehicle has said so since.
  // It may have been listed in a report that was not heard here, so the vehicle does not answer for it.
  bool may_stand = false;
  // It is not listed, but fell due where a report or part may be missing. Its miss can cost only weight.
  bool may_be_lost = false;
  bool on_its_spot =
      false;             // Another connected vehicle says that it is this object, which touches the sensor.
  bool remote = false;   // Had the report not listed it, it would be scenery. So it is no fair sample.
  float confidence = 1;  // As the vehicle gave it.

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

}  // namespace harborline::sight
