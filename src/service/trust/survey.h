// What a vehicle could see of each object near it, and how surprising each of its misses is.
#pragma once

#include "city/city.h"
#include "sight/reach.h"
#include "trust/blinding.h"
#include "trust/clutter.h"
#include "trust/decks.h"
#include "trust/mounting.h"
#include "trust/observer.h"
#include "trust/sensor_model.h"
#include "trust/standing_views.h"
#include "trust/visibility.h"

namespace harborline::trust {

inline std::optional<Family> family_of(const Figure& figure) {
  return family_of(figure.kind, figure.size.length);
}

// Two independent others see the object, with a clear majority of the weight.
inline bool is_witnessed(const Ballot& others) {
  return others.sure >= 2 && others.seen_weight >= kMajority * (others.seen_weight + others.missed_weight);
}

inline bool is_outnumbered(const Ballot& others) {
  return (others.missed >= 2) &
         (others.missed_weight >= kMajority * (others.seen_weight + others.missed_weight));
}

// In a queue, a dozen have a poor view of each car that two see. So against a witness, only those that could
// really see make a majority.
inline bool is_refuted(const Ballot& others) {
  return is_outnumbered(others) && (others.seen == 0 || others.deniers() > others.seen);
}

inline bool is_settled(const Look& look) {
  return look.others.seen - look.others.missed - look.yet_to_speak >= kManyWitnesses;
}

// Of the two surest misses together. There must be a miss.
inline float two_surest_nats(const Ballot& others) {
  return std::max(others.surest_nats, 2 * others.miss_nats / others.missed);
}

class Survey {
 public:
  Survey(const City& city, Observer* observer) : city_(city), observer_(observer) {}

  // Fills in the votes of the looks that the vehicle didn't list. When `sampling`, it tallies its views of
  // all.
  void run(const Examination& examination, const MakeModel& model, const Rates& rates, bool sampling,
           Dossier& dossier);
  // A disproved box excuses no miss, but it may be real all the same. If a vote through it were evidence, a
  // row of real cars could disprove each other for good. So such a vote only counts a head.
  void doubt_votes_past_disproved_boxes(const Examination& examination, const MakeModel& model,
                                        const Rates& rates);
  // Colluders' phantoms would shield each other from most witnesses, and outvote the few that are left. So a
  // vehicle also votes on what is hidden only by boxes that it misses in a good view. Unless most miss those
  // too, the vote counts a head and is no evidence. Call it last, so that it is never held against the
  // vehicle.
  void vote_past_denied_boxes(const Examination& examination, const MakeModel& model, const Rates& rates,
                              std::span<const Pair> pairs);
  void weigh_votes(const Examination& examination) const { visibility_.weigh_votes(examination.looks); }
  void hear(const Survey& other) { visibility_.hear(other.visibility_); }
  Visibility& visibility() { return visibility_; }
  void end_round() { visibility_.end_round(); }

  const sight::Reach& reach() const { return reach_; }
  std::uint32_t in_view() const { return in_view_; }
  const Miss& miss(std::size_t look) const { return misses_[look]; }
  const Decks& decks() const { return decks_; }
  // The height of the sensor, and of the vehicle as two witnesses see it, if they do.
  float sensor_m() const { return sensor_m_; }
  float body_m() const { return body_m_; }
  bool may_alone_detect(const Identity& sender, Vec2 place, bool person) const {
    return visibility_.may_alone_detect(sender, place, person);
  }
  bool is_hazy() const { return visibility_.is_hazy(); }
  // The vehicle has never been seen to err, and nothing shows that it has become harder to see.
  bool record_holds() const { return record_holds_; }
  bool blinded() const { return blinded_; }
  bool entangled() const { return entangled_; }

 private:
  void cast_shadows(const Examination& examination, Dossier& dossier);
  void choose_looks(const Examination& examination, bool sampling, const Dossier& dossier);
  void look_for(const Examination& examination, std::size_t index, const MakeModel& model, const Rates& rates,
                bool sampling, std::span<const Pair> pairs);
  sight::CloseView close_view(const Examination& examination, const Look& truck,
                              const sight::View& view) const;
  void look_from(Vec2 end, const Examination& examination, const MakeModel& model, const Rates& rates);
  float judged_m(const Report& report) const;
  // Whether its list has had room for all that it lacks in the open, beyond the end of the list.
  bool lacks_little_beyond_its_list(const Examination& examination) const;
  static void move_sensor(Vec2 by);
  void weigh_cover(const Examination& examination);
  void let_stand(const Look& look, Family family, StandingView view);
  void vote(Look& look, std::size_t index, const StandingView& view);
  enum class Sight : std::uint8_t { kOutOfReach, kHidden, kShown };
  // The view is filled in only if some of the object shows.
  Sight view_of(const Examination& examination, std::size_t index, Family family, sight::View& view);
  // Whether nothing comes near the lines of sight from the vehicle's middle, nor those from its front.
  bool is_clear_from_both_ends(std::size_t index, const sight::View& view);
  // The odds of seeing, by the make's trees and, in a plain view, the vehicle's own record.
  float odds_of(const Look& look, const sight::View& view, bool by_record, const MakeModel& model) const;
  // How surprising a miss of the object would be, by the shadows as they now are.
  float nats_of(const Examination& examination, std::size_t index, const MakeModel& model,
                const Rates& rates);

  const City& city_;
  Observer* observer_;
  sight::Reach reach_;
  sight::BlindCircle blind_;
  Mounting mounting_;
  float sensor_m_ = 0;
  float body_m_ = 0;
  bool record_holds_ = false;
  bool exact_ = false;
  bool uncut_ = false;  // The end of its list explains no miss.
  sight::Optics optics_;
  sight::Exposure exposure_;  // Of the last view.
  // Shared by a thread's regions, so that it stays in the cache. It holds for one report.
  static inline thread_local sight::Shadows shadows_;
  Decks decks_;
  Visibility visibility_;
  bool blinded_ = false;                // By a box over its sensor, so that it has no say.
  bool entangled_ = false;              // That may be so, and then nobody can say which box is whose.
  std::vector<std::uint32_t> holders_;  // The looks whose boxes hold the sensor.
  std::vector<std::pair<std::uint32_t, sight::Box>> disproved_;  // By look, each as it would be if real.
  std::uint32_t in_view_ = 0;
  std::vector<sight::Listed> listed_;
  StandingViews* standing_ = nullptr;
  StandingViews unkept_;              // For a report that comes with none.
  std::vector<std::uint32_t> twins_;  // Each look's largest box. Its likeliest has its own number.
  std::vector<Miss> misses_;
  std::vector<std::uint8_t> near_a_pair_;
  std::vector<std::tuple<const Look*, Rate, bool>>
      samples_;                        // Of each kind of view, and whether it was missed.
  std::vector<std::uint32_t> chosen_;  // The looks in range whose misses matter, or that may be sampled.
};

}  // namespace harborline::trust
