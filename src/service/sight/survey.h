// The stage `sight`: what a vehicle could see of each object near it, and how surprising each of its misses
// is.
#pragma once

#include "city/city.h"
#include "sight/blinding.h"
#include "sight/clutter.h"
#include "sight/decks.h"
#include "sight/horizon.h"
#include "sight/mounting.h"
#include "sight/sight.h"
#include "sight/standing_views.h"
#include "sight/standing_walls.h"

namespace harborline::sight {

// What one vehicle's last few reports leave for its next survey. None of it is stored.
struct Memory {
  StandingViews views;
  StandingWalls walls;
  ClutterMemory clutter;

  void expect() const {
    views.expect();
    walls.expect();
  }
};

// It keeps only buffers from one report to the next, and what it returns is valid until the next.
class Survey {
 public:
  explicit Survey(const City& city) : city_(city) {}

  const Sight& run(const Examination& examination, const Others& others, const Viewer& viewer,
                   const Visibility& visibility, Memory& memory);

  const Sight& sight() const { return sight_; }
  const Decks& decks() const { return decks_; }
  const Horizon& horizon() const { return horizon_; }

 private:
  enum class Showing : std::uint8_t { kOutOfReach, kHidden, kShown };
  // Of a missed object, and worked out for this report.
  struct FreshView {
    std::size_t index;
    Family family;
    StandingView view;
  };

  void cast_shadows(const Examination& examination, const Others& others, const Viewer& viewer);
  void choose_looks(const Examination& examination, const Viewer& viewer);
  void look_for(const Examination& examination, const Others& others, std::size_t index,
                const Viewer& viewer);
  // Whether a sender that says it is there may be somewhere else within its error, that this report lists or
  // can't see.
  bool may_be_elsewhere(const Examination& examination, const Others& others, std::size_t index,
                        Family family);
  void take_sample(const Examination& examination, const Look& look, Family family, const View& view,
                   std::pair<Rate, bool> kind, const Viewer& viewer);
  StandingView weigh_miss(const Examination& examination, std::size_t index, Family family, View& view,
                          const Viewer& viewer);
  CloseView close_view(const Examination& examination, const Look& truck, const View& view) const;
  // Whether others confirm something that it lists, which is hidden from where the sensor now stands, and
  // plain from the middle. It puts the sensor back there.
  bool lists_what_is_hidden(const Examination& examination);
  void look_from(const Mounting::End& end, const Examination& examination, const Viewer& viewer);
  float judged_m(const Report& report) const;
  // Whether its list has had room for all that it lacks in the open, beyond the end of the list.
  bool lacks_little_beyond_its_list(const Examination& examination) const;
  void weigh_cover(const Examination& examination);
  void excuse_by_weather(const Examination& examination, const Viewer& viewer);
  // A disproved box excuses no miss, but it may be real all the same. If a vote through it were evidence, a
  // row of real cars could disprove each other for good. So such a vote only counts a head.
  void doubt_votes_past_disproved_boxes(const Examination& examination, const Viewer& viewer);
  // Colluders' phantoms would shield each other from most witnesses, and outvote the few that are left. So a
  // vehicle also votes on what is hidden only by boxes that it misses in a good view. Unless most miss those
  // too, the vote counts a head and is no evidence.
  void vote_past_denied_boxes(const Examination& examination, const Viewer& viewer);
  void let_stand(const Look& look, Family family, StandingView view);
  void vote(std::size_t index, const StandingView& view);
  // The view is filled in only if some of the object shows.
  Showing view_of(const Examination& examination, std::size_t index, Family family, View& view) {
    return view_at(examination, index, {}, {index, twins_[index]}, family, view);
  }
  // The same if it were so far from its place, with the first of these boxes. The other hides none of it.
  Showing view_at(const Examination& examination, std::size_t index, Vec2 shift,
                  std::array<std::size_t, 2> boxes, Family family, View& view);
  // The odds of seeing, by the make's trees and, in a plain view, the vehicle's own record.
  float odds_of(const Look& look, const View& view, bool by_record, const Viewer& viewer) const;
  // How surprising a miss of the object would be, by the shadows as they now are.
  float nats_of(const Examination& examination, std::size_t index, const Viewer& viewer);
  Miss& miss_on(std::size_t index) { return sight_.glances[index].miss; }
  Vote& vote_on(std::size_t index) { return sight_.glances[index].vote; }

  const City& city_;
  Sight sight_;
  Memory* memory_ = nullptr;
  BlindCircle blind_;
  Mounting mounting_;
  bool uncut_ = false;  // The end of its list explains no miss.
  Optics optics_;
  Exposure exposure_;  // Of the last view.
  // Shared by a thread's regions, so that it stays in the cache. It holds for one report.
  static inline thread_local Shadows shadows_;
  Decks decks_;
  Horizon horizon_;
  std::vector<std::uint32_t> holders_;                    // The looks whose boxes hold the sensor.
  std::vector<std::pair<std::uint32_t, Box>> disproved_;  // By look, each as it would be if real.
  std::vector<FreshView> fresh_;
  std::vector<StandingView*> lost_;  // Those of them whose objects an end of the vehicle would not see.
  std::vector<Listed> listed_;
  std::vector<std::uint32_t> twins_;  // Each look's largest box. Its likeliest has its own number.
  std::vector<std::uint8_t> watched_;
  std::vector<std::uint32_t> chosen_;  // The looks in range whose misses matter, or that may be sampled.
};

}  // namespace harborline::sight
