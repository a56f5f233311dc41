#pragma once

#include <absl/container/btree_map.h>

#include "model/scene.h"
#include "tracker/tracks.h"

namespace harborline::fusion {

// What unbound senders list and no track shows. Anyone can be any number of those, so it is kept apart from
// the tracks, and only laid over finished scenes. It is never saved.
class Rumours {
 public:
  // In a region, and of those, begun by one sender. More shows more of a street that no enrolled vehicle
  // sees, and lets a forger make every scene larger.
  static constexpr std::size_t kMost = 256;
  static constexpr int kMostOfOneSender = 64;
  // Within this, the regions concerned already listen to each other.
  static constexpr float kFarthestM = 250;
  // None lasts longer without being listed again.
  static constexpr Duration kLongestLife = 1300ms;

  // False if a limit left some of it out. Claims that are too far are taken out of the view.
  bool hear(tracker::View& view, const Area& area, tracker::Tracks& tracks, Instant now);
  // The objects stay in order of id. False if some may be missing, for want of room.
  bool add_to(std::vector<SceneObject>& objects, const Area& area, tracker::Tracks& tracks, Instant now);

 private:
  // What one sender last said of an object.
  struct Word {
    tracker::Claim claim;
    Instant seen;
    VehicleId sender{};
    Instant heard = seen;  // When its sender last gave any list.
    bool is_left = false;  // By the track that stood for it.

    Vec2 place_at(Instant time) const;
    bool has_lapsed(Instant now) const;
  };
  // Scenes show its first word, which is among the freshest. Any sender may be lying, so no word changes
  // another, and one that the first no longer stands for leaves.
  struct Rumour {
    std::vector<Word> words;
    VehicleId begun_by{};
    std::optional<ObjectId> id;  // From when a scene first shows it.
    std::uint64_t list = 0;      // The last that had it.
    std::size_t neighbours = 0;  // Tracks that are near it, and that its list has too.
  };

  // The words that a track stands for. It may end before their senders list the object again.
  struct Cover {
    std::uint16_t generation = 0;
    std::vector<Word> words;
    std::size_t neighbours = 0;
  };
  // The tracks near a claim.
  struct Company {
    tracker::Slot own = tracker::kNoSlot;  // That shows it.
    std::size_t neighbours = 0;            // The rest.
  };

  std::vector<Company> company_of(const tracker::View& view, tracker::Tracks& tracks, Instant now);
  void cover(Word word, Company company, const tracker::Tracks& tracks, Instant now);
  // Files the words whose tracks are no longer shown, or have left them.
  void uncover(const tracker::Tracks& tracks, Instant now);
  void refile(const Word& word, std::size_t neighbours, Instant now);
  std::vector<std::size_t> nearest_first(const tracker::View& view) const;
  Rumour* match(const Word& word, std::uint64_t list, Instant now);
  // Null if there is no room for it.
  Rumour* file(const Word& word, std::uint64_t list, bool may_begin, Instant now);
  void regroup(Instant now);
  // Leaves in `near_` the shown tracks that may be such an object.
  void find_tracks(ObjectClass kind, Vec2 place, Instant time, tracker::Tracks& tracks, Instant now);

  std::vector<Rumour> rumours_;
  absl::btree_map<tracker::Slot, Cover> covers_;
  Instant lacks_until_;
  std::uint64_t lists_ = 0;
  std::vector<tracker::Slot> near_;
};

}  // namespace harborline::fusion
