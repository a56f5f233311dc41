#pragma once

#include "sight/lies.h"

namespace harborline::judge {

// The judge's evidence is in these terms.
using namespace sight;
using sight::Lie;  // Not the truth's.

}  // namespace harborline::judge
