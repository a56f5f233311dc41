// What one report's looks show for and against its vehicle.
#pragma once

#include "judge/dossier.h"
#include "judge/scales.h"
#include "sight/ballot.h"
#include "sight/survey.h"

namespace harborline::judge {

// Two accounts of one object: the judged vehicle's, and that of the witnesses whose votes count.
struct Dispute {
  Figure claim;
  Figure reference;
};

// One disagreement with the reference.
struct Finding {
  Lie lie{};
  ObjectClass object{};
  Family family{};
  ObjectId track{};
  Vec2 position;
  Vec2 velocity;
  Cues cues{};
  float ago_s = 0;      // The sighting was this long before the report, and witnesses have only now looked.
  bool sudden = false;  // The vehicle listed the object in this place in its last report, as far as is known.
  float pace = 1;       // The share of its time that counts.
  float doubted = 0;    // The strength that it would have besides, if it could be no honest error.
  float isolation = 0;  // From 0 to 1: how far a phantom is from anything that it could be an echo of.
  // By how many votes a false account loses, or a miss if all who have yet to speak miss the object too.
  int margin = 1;
  float unanswered_s = 0;          // For which a phantom may have been listed before any witness looked.
  bool listed_before = false;      // Of a phantom: it was in the last report too.
  std::optional<Dispute> dispute;  // If it gives a false account of an object that witnesses see.

  bool stands = false;  // That account is an earlier one, which a thinned list need not yet repeat.
  // Of a phantom: those that miss it may be unable to detect such a thing, or those that see it to be heard.
  bool unproved = false;

  const Look* look = nullptr;  // At the object, or at a phantom. With none, the ratio learns nothing of it.
  const Look* listed = look;   // The sighting that stands for the object.

  float strength() const { return strength_of(lie, cues); }
};

struct Findings {
  std::vector<Finding> against;
  float agreeing = 0;                // The objects that it lists as two witnesses do.
  Tallies tallies{};                 // The vehicle's, with this report's samples.
  std::vector<ObjectId> unanswered;  // What it has dropped, and witnesses have yet to vote on.
};

// Compares looks with their references. It keeps only buffers from one report to the next.
class Finder {
 public:
  // The survey is of this report, and `unanswered` of the one before. Valid until the next call.
  const Findings& find(const Examination& examination, const Survey& survey, const Scales& scales,
                       const Dossier& dossier, std::span<const ObjectId> unanswered);

 private:
  void find_moves(const Examination& examination, const Rates& rates, std::span<const Pair> pairs);
  void find_shared_move(const Examination& examination, const Look& look, std::span<const Pair> pairs);
  void find_miss(const Examination& examination, std::size_t index, std::span<const Pair> pairs);
  void look_back(const Examination& examination, const Look& look, const Rates& rates);
  void count_other_misses(const Examination& examination, bool sharp);
  void find_overlap(const Examination& examination, const Look& lone, const Rates& rates);
  void find_phantom(const Examination& examination, const Look& look, const Rates& rates);
  // Returns the strongest difference, even if that is no finding since the two may be on different levels.
  float find_alterations(const Examination& examination, const Look& look, const Look& listed,
                         const Rates& rates, Tallies* tallies, bool jumped);

  float direct_nats(const Examination& examination, const Look& look) const {
    return survey_->sight().glances[examination.looks.index_of(look)].direct_nats;
  }

  const Survey* survey_ = nullptr;
  Findings findings_;
  bool spotless_ = false;              // The vehicle has been seen to need no allowance for echoes,
  bool exact_ = false;                 // nor for wrong ranges.
  bool slips_ = false;                 // It is apt to.
  std::vector<std::uint16_t> missed_;  // Looks at objects that witnesses see and the vehicle didn't list.
  std::vector<std::uint16_t> lone_;    // And the reverse.
};

}  // namespace harborline::judge
