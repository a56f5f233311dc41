// A few vehicles in an open square, for half a minute. The streets' generators have no such scene, in which
// nothing is known of any make and there are only just enough witnesses.
#pragma once

#include "evaluate/recording.h"

namespace harborline::corpus {

// Of the order, it reads the seed, the duration, the share of liars, the errors and the length of ghosts.
std::unique_ptr<evaluate::Recording> make_square(const evaluate::Order& order);

}  // namespace harborline::corpus
