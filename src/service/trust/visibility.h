// To deny, a witness must be able to see. This is the account of what a vehicle, its make and its neighbours
// are seen to detect, by class, range and side. It rests on what they list and lack of known objects: those
// that two others see, and connected vehicles that lack them in turn. So no one liar can fake it.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "trust/dossier.h"
#include "trust/look.h"
#include "trust/poll.h"
#include "trust/weather.h"

namespace harborline::trust {

// One for each region. The calls from open() on are about one report. Only a vehicle's own lapses and the sun
// are stored, in its dossier, since each vehicle's next report restores the rest.
class Visibility {
 public:
  void open(const Examination& examination);
  // The report lacks the object, with nothing known in the way.
  void note_lack(const Examination& examination, const Look& look);
  void close(const Examination& examination, Dossier& dossier);

  // Whether no other group has lately lacked a known object, nor this one two at once. Dusk, fog and glare
  // begin so, and a sensor's good record then says nothing of what it can see.
  bool is_calm() const { return own_->others_calm && round_ >= own_->lacks_several.until; }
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
  void weigh_votes(const LookList& looks) const;

  // Between reports, takes the voices that are newer there.
  void hear(const Visibility& other);
  // Now and then, the voice of the report just closed, for the regions that get its view. Else it is empty.
  const Bytes& word() const { return word_; }
  // Between reports, takes such a word of a witness that another region judges. A malformed one is left out.
  void hear(GroupId group, Vec2 place, ByteView word);
  void end_round();

 private:
  // A range is kept for each family, for all of them at once, for some sides only, and for each point of the
  // compass, since a low sun blinds everybody on one.
  static constexpr std::size_t kFog = kFamilyCount;
  static constexpr std::size_t kPatches = kFog + 1;
  static constexpr std::size_t kFirstPoint = sight::kLapseKinds;
  static constexpr std::size_t kPoints = Weather::kPoints;
  using Ranges = std::array<float, kFirstPoint + kPoints>;
  using Horizons = std::array<float, kFirstPoint>;  // Those that others are asked for.

  // A known object that the report lists or lacks.
  struct Landmark {
    sight::Bearing bearing = 0;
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
  // A lack that has outlasted a tracker's delay, and is remembered.
  struct Trouble {
    float lasted_s = 0;
    std::uint64_t until = 0;  // A round.

    void note(bool lacks, float step_s, std::uint64_t round);
  };
  // What others need of a group's last report, besides what is in the polls.
  struct Voice {
    Vec2 place;
    MakeId make{};
    std::uint64_t heard_until = 0;   // A round.
    std::uint64_t spoke_before = 0;  // Another.
    float claimed_m = 0;
    float people_m = 0;        // To its farthest confirmed sighting of one.
    float shown_people_m = 0;  // The same of late, and with its make's.
    Weather::Signs signs;
    Trouble lacks_any;
    std::optional<VehicleId> lacks_only;  // All that came of lacking this vehicle, which nobody else lists.
    bool on_trial = false;
    bool seated = false;
    bool foreign = false;  // Another region judged it.
  };
  // What its neighbours' showed.
  struct Outlook {
    std::size_t seat = 0;
    std::uint64_t polled_until = 0;
    std::uint64_t told_until = 0;
    Horizons horizon_m{};
    float dark_m = 0;    // From which another of its make lacks people, and none lists any.
    float people_m = 0;  // Up to which it is seen to detect people, or its enrolled make is.
    bool mixed = false;  // Other makes are about.
    std::array<sight::Lapse, kPoints> glare{};
    // Its lapses come of lacking this one vehicle, which may not be where it says. They are told to nobody.
    std::optional<VehicleId> sole_voucher;
    Trouble lacks_several;
    bool others_calm = false;
    bool spotless = false;
    bool lost_one_against_a_side = false;  // A person whom two others see.
  };
  enum class Side : std::uint8_t { kBlocked, kUnknown, kShown, kSeenPast };

  Landmark landmark_of(const Look& look) const;
  void note_listed(std::span<const Look> looks);
  bool counts_for(const Identity& sender, const Voice& voice) const;
  void seat(GroupId group);
  void note_vouchers(const sight::Lapses& lapses);
  void poll(const Identity& sender);
  void tell(const Voice& voice);
  bool is_beyond(const Landmark& landmark, std::span<const float> limits_m, float seen_share) const;
  bool is_in_haze(const Landmark& landmark) const;
  bool is_in_fog(const Landmark& landmark) const;
  bool is_in_glare(const Landmark& landmark) const;
  // An excuse rests on others' word alone.
  Side side_of(const Landmark& landmark, bool as_excuse) const;

  absl::flat_hash_map<GroupId, Outlook> outlooks_;
  std::vector<Voice> voices_;  // By seat.
  std::array<Poll, kFirstPoint> polls_;
  Poll::Asked near_, alike_, near_alike_;
  Weather weather_;
  Bytes word_;
  float haze_m_ = INFINITY;
  std::uint64_t round_ = 0;
  Vec2 sensor_;
  Outlook* own_ = nullptr;
  bool foggy_ = false;  // By the poll.
  std::vector<int> listed_bearings_;
  std::vector<float> listed_near_m_;
  std::vector<Landmark> lacked_;
  Ranges seen_m_{};       // To its farthest confirmed sighting of that family or a smaller one.
  Ranges own_m_{};        // Up to which its own lapses leave it a say.
  Horizons horizon_m_{};  // Up to which others see.
};

}  // namespace harborline::trust
