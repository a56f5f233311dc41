// Which of a track's witnesses surely speak of one object.
//
// A gate is wide, so that a false sighting lands on its object and is judged. Sharing a track therefore shows
// little: a stray echo lands there too, and so does a neighbour whom no one report lists with it. Only a
// party of three verifies, and a second party gets an object of its own in the scenes.
#pragma once

#include "tracker/accounts.h"

namespace harborline::tracker {

class Parties {
 public:
  // Once a round, after the fields are settled.
  void settle(const Accounts& accounts, const Voters& voters, Tracks& tracks);
  // Puts each party's object in its place. They stay in order of id. False if there was no room for one.
  bool amend(std::vector<SceneObject>& objects) const;
  void clear();

 private:
  struct Party {
    int heads = 0;
    Vec2 offset;         // Its mean, from the track.
    float variance = 0;  // The mean of its sightings'.
  };
  struct Member {
    GroupId group{};
    std::uint32_t voter = 0;
    Vec2 offset;
    float variance = 0;
  };
  // A track whose witnesses have ever been in several parties.
  struct Split {
    std::vector<Member> members;  // With their offsets' running means.
    std::array<Party, 2> parties{};
    int rounds = 0;        // Counts up while it has a second party, and then down.
    ObjectId second_id{};  // While scenes show that.
  };

  static void smooth(std::vector<Member>& members, std::span<const Member> before);
  static Party take_neighbours(std::vector<Member>& members, float within_m);
  Party take_company(std::vector<Member>& members, Slot slot, const Voters& voters, const Tracks& tracks);
  std::array<Party, 2> parties_of(std::span<const Account> accounts, Slot slot, float one_person_m,
                                  Split& split, const Voters& voters, const Tracks& tracks);

  absl::flat_hash_map<ObjectId, Split> splits_;
  std::vector<Member> members_;
  std::vector<Vec2> standpoints_;  // Of those whom take_company has taken.
  std::vector<bool> listed_;       // By slot.
};

}  // namespace harborline::tracker
