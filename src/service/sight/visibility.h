// What a region's vehicles have lately been seen to detect, by class, range and side. Each group has one
// voice. A report reads it through a Horizon, and changes it only by the lesson that it leaves.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "base/bytes.h"
#include "sight/kinds.h"
#include "sight/poll.h"
#include "sight/weather.h"

namespace harborline::sight {

inline constexpr std::uint64_t kPollRounds = 3;  // More is cheaper, and later to notice a sudden fog.

// A lack that has outlasted a tracker's delay, and is remembered.
struct Trouble {
  float lasted_s = 0;
  std::uint64_t until = 0;  // A round.
};

// What others need of a group's last report, besides what is in the polls.
struct Voice {
  GroupId group{};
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

// A range for each kind of lapse.
using Horizons = std::array<float, kLapseKinds>;

// What a group's neighbours showed it.
struct Outlook {
  std::uint64_t polled_until = 0;
  Horizons horizon_m{};
  float dark_m = 0;    // From which another of its make lacks people, and none lists any.
  float people_m = 0;  // Up to which it is seen to detect people, or its enrolled make is.
  bool mixed = false;  // Other makes are about.
  std::array<Lapse, Weather::kPoints> glare{};
  // Its lapses come of lacking this one vehicle, which may not be where it says. They are told to nobody.
  std::optional<VehicleId> sole_voucher;
  Trouble lacks_several;
  bool others_calm = false;
  bool spotless = false;
  bool lost_one_against_a_side = false;  // A person whom two others see.
};

// What one report teaches the region.
struct Lesson {
  GroupId group{};
  Outlook outlook;
  Voice voice{.seated = true};
  std::optional<std::array<Poll::Answer, kLapseKinds>> answers;  // None from a blinded vehicle.
  std::optional<std::pair<Sun, float>> sun;  // That a newcomer brings, as of so many seconds ago.
};

// Only a vehicle's own lapses and the sun are stored, in its dossier, since each vehicle's next report
// restores the rest.
class Visibility {
 public:
  // Begins a lesson with what is known of the group. Returns its voice among voices(), if it has one.
  const Voice* recall(GroupId group, Lesson& lesson) const;
  std::span<const Voice> voices() const { return voices_; }  // By seat.
  const Poll& poll(std::size_t kind) const { return polls_[kind]; }
  const Weather& weather() const { return weather_; }
  Weather& weather() { return weather_; }
  std::uint64_t round() const { return round_; }

  void learn(const Lesson& lesson);
  // Now and then, the voice of that lesson, for the regions that get its view. Else it is empty.
  const Bytes& word() const { return word_; }
  // Takes such a word of a witness that another region judges. A malformed one is left out.
  void hear(GroupId group, Vec2 place, ByteView word);
  // Takes the voices that are newer there.
  void hear(const Visibility& other);
  void end_round();

 private:
  struct Seat {
    std::size_t number = 0;
    std::uint64_t told_until = 0;
    Outlook outlook;
  };

  Seat& seat_of(GroupId group);
  void tell(const Voice& voice, const std::array<Poll::Answer, kLapseKinds>& answers);

  absl::flat_hash_map<GroupId, Seat> seats_;
  std::vector<Voice> voices_;
  std::array<Poll, kLapseKinds> polls_;
  Weather weather_;
  Bytes word_;
  std::uint64_t round_ = 0;
};

}  // namespace harborline::sight
