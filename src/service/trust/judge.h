#pragma once

#include <functional>

#include "trust/bearings.h"
#include "trust/census.h"
#include "trust/findings.h"

namespace harborline::trust {

// A flag raised just now.
struct Conviction {
  std::uint32_t serial = 0;
  FlagKind kind{};
  HoldCause hold{};
  ObjectClass object{};
  Vec2 position;
  ObjectId track{};  // Zero if the object has none now.
};

struct Verdict {
  // This report has no weight: its vehicle has lost its position or its view.
  bool lost = false;
  // Nor has it if only what is not heard spares the vehicle a flag. It may be right, so it keeps its voice.
  bool in_doubt = false;
  // A run that has just become pending: where, and for how long it had gone on.
  std::optional<std::pair<Vec2, float>> pending;
  Mending mending;
  std::vector<Conviction> convictions;
  std::vector<FlagEvent> events;  // Undated.
  std::uint32_t pairs_in_view = 0;
  sight::Reach reach;  // What the vehicle was taken to answer for.
};

// Whether the vehicle's views are due to be tallied, once it has reported for so much longer.
bool is_due_a_sample(const Dossier& dossier, float more_s = 0);

using ObserverMaker = std::function<std::unique_ptr<Observer>()>;

// Both tiers of trust, for the vehicles that one region holds. All that it knows of a vehicle is in the
// dossier.
class Judge {
 public:
  // The city and the model must outlive it. With an observer, it blames nobody.
  Judge(const City& city, const SensorModel& model, std::unique_ptr<Observer> observer = nullptr);

  // Starts to fetch what judging the vehicle will read.
  void expect(const Identity& sender) const { census_.expect(sender); }
  // Fills in the looks' votes, and updates the dossier and its version, but not its alignment or time.
  Verdict judge(const Examination& examination, Dossier& dossier);
  // Learns what the vehicles of another of the region's judges have shown of their makes and the weather.
  void hear(const Judge& other) {
    census_.hear(other.census_);
    finder_.hear(other.finder_);
  }
  // What the vehicle just judged shows of the weather, for neighbours. It is mostly empty.
  const Bytes& word_on_sight() { return finder_.visibility().word(); }
  void hear_of_sight(GroupId group, Vec2 place, ByteView word) {
    finder_.visibility().hear(group, place, word);
  }
  // Call it about every 100 ms.
  void end_round() {
    census_.end_round();
    finder_.end_round();
  }

 private:
  const SensorModel& model_;
  std::unique_ptr<Observer> observer_;
  Census census_;
  Finder finder_;
};

}  // namespace harborline::trust
