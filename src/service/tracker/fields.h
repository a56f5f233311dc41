// Which of an object's fields its witnesses bear out, and the box that scenes show for it.
#pragma once

#include "tracker/accounts.h"

namespace harborline::tracker {

// Once a round, after the tracks have their shapes.
void settle_fields(const Accounts& accounts, Tracks& tracks);

}  // namespace harborline::tracker
