// What the others' votes on an object establish.
#pragma once

#include "sight/look.h"
#include "sight/parameters.h"

namespace harborline::sight {

// Two independent others see the object, with a clear majority of the weight.
inline bool is_witnessed(const Ballot& others) {
  return others.sure >= 2 && others.seen_weight >= kMajority * (others.seen_weight + others.missed_weight);
}

// The vehicle lists it, and so does another.
inline bool is_confirmed(const Look& look) { return lists(look) && look.others.seen > 0; }
// It lists it, and no other does.
inline bool lists_alone(const Look& look) { return lists(look) && look.others.seen == 0; }

inline bool is_outnumbered(const Ballot& others) {
  return (others.missed >= 2) &
         (others.missed_weight >= kMajority * (others.seen_weight + others.missed_weight));
}

// In a queue, a dozen have a poor view of each car that two see. So against a witness, only those that could
// really see make a majority.
inline bool is_refuted(const Ballot& others) {
  return is_outnumbered(others) && (others.seen == 0 || others.deniers() > others.seen);
}

inline bool is_settled(const Look& look) {
  return look.others.seen - look.others.missed - look.yet_to_speak >= kManyWitnesses;
}

// Of the two surest misses together. There must be a miss.
inline float two_surest_nats(const Ballot& others) {
  return std::max(others.surest_nats, 2 * others.miss_nats / others.missed);
}

}  // namespace harborline::sight
