// Every leader's state has every earlier commit, unless two disks were bad at once. A lineage shows when not.
#pragma once

#include "replica/messages.h"

namespace harborline::replica {

void add_takeover(Epoch epoch, std::uint64_t nonce, Version adopted, pb::Lineage& lineage);

// Whether a state with this lineage is certain to lack that commit.
bool lacks(const pb::Lineage& lineage, const pb::Committed& committed);

}  // namespace harborline::replica
