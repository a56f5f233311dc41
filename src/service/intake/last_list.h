// A dossier has its vehicle's last list by place, since an outage may renumber the tracks.
#pragma once

#include <absl/container/inlined_vector.h>

#include "intake/kept.h"
#include "sight/look.h"

namespace harborline::intake {

using Places = absl::InlinedVector<std::uint16_t, 12>;

void add_place(Vec2 place, std::string& places);
// Their indices.
Places places_near(std::string_view places, Vec2 centre, float radius_m);

// To what the report lists, or has just dropped. Far objects are kept too, since each would otherwise take a
// nearer one's place.
void rewrite(LastList& list, std::span<const sight::Look> looks);
// Adds what the report lists and another vehicle sees, and keeps the rest.
void extend(LastList& list, std::span<const sight::Look> looks);
// Says which of the objects that the report lacks, or is alone in listing, that list had.
void recall(const LastList& list, std::span<sight::Look> looks, Vec2 sensor);

}  // namespace harborline::intake
