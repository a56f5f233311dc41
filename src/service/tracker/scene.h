// From tracks to what is published and what is committed.
#pragma once

#include "tracker/voters.h"

namespace harborline::tracker {

// Whether scenes show the track now.
bool shows(const Track& track, Instant now);

// The tracks whose boxes are in `area` at `now`, in rising order of id. False if a scene can't hold them all.
bool cut_scene(Tracks& tracks, const Area& area, Instant now, bool degraded,
               std::vector<SceneObject>& objects);

// The vehicles that stand in `area`, or have a current vote on a track that is there by now.
void list_contributors(const Voters& voters, Tracks& tracks, const Area& area, Instant now,
                       std::vector<Contributor>& out);

// Adds `rounds` of the current votes to each existence Beta, and sets the result aside for a commit.
void weigh_existence(Tracks& tracks, float rounds);
// Scenes may now use what was set aside.
void commit_existence(Tracks& tracks);

}  // namespace harborline::tracker
