// To deny, a witness must be able to see. This is the account, for one report, of what a vehicle, its make
// and its neighbours are seen to detect. It rests on what they list and lack of known objects: those that two
// others see, and connected vehicles that lack them in turn. So no one liar can fake it.
#pragma once

#include "sight/others.h"
#include "sight/sight.h"
#include "sight/visibility.h"

namespace harborline::sight {

class Horizon {
 public:
  // All the other calls are about this report. The region's visibility must stay as it is until the last.
  void open(const Examination& examination, const Others& others, const Visibility& visibility);
  // The report lacks the object, with nothing known in the way.
  void note_lack(const Look& look, const LookList& looks);
  void close(const Examination& examination, const Viewer& viewer, Sight& sight);

  // Whether no other group has lately lacked a known object, nor this one two at once. Dusk, fog and glare
  // begin so, and a sensor's good record then says nothing of what it can see.
  bool is_calm() const { return own().others_calm && round_ >= own().lacks_several.until; }
  // Whether it lists a known object as far off as this one, that is no easier to see.
  bool sees_as_far(const Look& look) const;
  // Whether others show fog or a wall there, so that a miss says nothing of the sensor.
  bool is_out_of_sight(const Look& look) const;
  // Whether others explain the vehicle's miss. Its own lapses never do.
  bool excuses(const Look& look, const LookList& looks) const;
  // Whether the witnesses round a person, or a thing that is no road user, are of other makes that are not
  // seen to detect such a one so far off.
  bool may_alone_detect(const Identity& sender, Vec2 place, bool person) const;
  bool is_hazy() const { return haze_m_ < INFINITY; }
  // Leaves each vote only as much say as the vehicle can be believed to have.
  void weigh_votes(const LookList& looks, std::span<Glance> glances) const;

  const Lesson& lesson() const { return lesson_; }

 private:
  // A range is kept for each family, for all of them at once, for some sides only, and for each point of the
  // compass, since a low sun blinds everybody on one.
  static constexpr std::size_t kFog = kFamilyCount;
  static constexpr std::size_t kPatches = kFog + 1;
  static constexpr std::size_t kFirstPoint = kLapseKinds;
  static constexpr std::size_t kPoints = Weather::kPoints;
  using Ranges = std::array<float, kFirstPoint + kPoints>;

  // A known object that the report lists or lacks.
  struct Landmark {
    Bearing bearing = 0;
    float range_m = 0;
    float near_m = 0;  // A sensor may reach only its near end.
    Family family{};
    ObjectId object{};
    Regard regard{};
    std::optional<VehicleId> sole_voucher;  // A connected vehicle that nobody else lists.

    std::size_t point(int aside = 0) const {
      return kFirstPoint + ((bearing * kPoints >> 16) + aside) % kPoints;
    }
  };
  enum class Side : std::uint8_t { kBlocked, kUnknown, kShown, kSeenPast };

  Outlook& own() { return lesson_.outlook; }
  const Outlook& own() const { return lesson_.outlook; }
  Landmark landmark_of(const Look& look) const;
  void note_listed(std::span<const Look> looks);
  bool counts_for(const Identity& sender, const Voice& voice) const;
  void note_vouchers(const Lapses& lapses);
  void poll(const Identity& sender);
  bool is_beyond(const Landmark& landmark, std::span<const float> limits_m, float seen_share) const;
  bool is_in_haze(const Landmark& landmark) const;
  bool is_in_fog(const Landmark& landmark) const;
  bool is_in_glare(const Landmark& landmark) const;
  // An excuse rests on others' word alone.
  Side side_of(const Landmark& landmark, bool as_excuse) const;

  const Visibility* visibility_ = nullptr;
  const Others* others_ = nullptr;
  const Voice* seated_ = nullptr;  // Its group's, as the region has it.
  Lesson lesson_;
  Poll::Asked near_, alike_, near_alike_;
  float haze_m_ = INFINITY;
  std::uint64_t round_ = 0;
  Vec2 sensor_;
  bool foggy_ = false;  // By the poll.
  std::vector<int> listed_bearings_;
  std::vector<float> listed_near_m_;
  std::vector<Landmark> lacked_;
  Ranges seen_m_{};       // To its farthest confirmed sighting of that family or a smaller one.
  Ranges own_m_{};        // Up to which its own lapses leave it a say.
  Horizons horizon_m_{};  // Up to which others see.
};

}  // namespace harborline::sight
