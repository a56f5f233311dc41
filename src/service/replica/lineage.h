// Every leader's state has every earlier commit, unless two disks were bad at once or an operator vouched. A
// lineage shows when not.
#pragma once

#include "model/restart.h"
#include "replica/messages.h"

namespace harborline::replica {

// What a state lacks of that which one replica knows.
enum class Loss : std::uint8_t {
  kNone,
  kForgiven,  // A probation has allowed for it, or it is too long ago to tell.
  kAlarming,
};

struct Knowledge {
  const pb::Lineage& lineage;
  const pb::Committed& committed;
  std::optional<Version> held;
  Version unchanged_since;  // It has the same record as `held`.
};

Version unchanged_since(const pb::Header& header);

void add_takeover(Epoch epoch, std::uint64_t nonce, Version adopted, pb::Lineage::Ground ground,
                  pb::Lineage& lineage);

Restart latest_restart(const pb::Lineage& lineage);
// Zero if there has been none.
Epoch latest_takeover(pb::Lineage::Ground ground, const pb::Lineage& lineage);

Loss loss_in(const pb::Lineage& lineage, const Knowledge& known);
// Whether disks in doubt have gone on without a change that the replica holds, committed or not.
bool may_have_lost(const pb::Lineage& lineage, const Knowledge& known);

}  // namespace harborline::replica
