// From tracks to what is published and what is committed.
#pragma once

#include "base/codec.h"
#include "fusion/voters.h"

namespace harborline::fusion {

// The tracks in `area` at `now`, in rising order of id.
void cut_scene(const Tracks& tracks, const Area& area, Instant now, bool degraded,
               std::vector<SceneObject>& objects);

// The vehicles that stand in `area`, or have a current vote on a track that is there by now.
void list_contributors(const Voters& voters, const Tracks& tracks, const Area& area, Instant now,
                       std::vector<Contributor>& out);

// Adds `rounds` of the current votes to each existence Beta, and sets the result aside for a commit.
void weigh_existence(Tracks& tracks, float rounds);
// Scenes may now use what was set aside.
void commit_existence(Tracks& tracks);

void save_tracks(const Tracks& tracks, Instant now, Writer& writer);
// Adds to an empty table the tracks saved at `saved_at`, as committed. Fails the reader if they are
// malformed.
void restore_tracks(Reader& reader, Instant saved_at, Tracks& tracks);

}  // namespace harborline::fusion
