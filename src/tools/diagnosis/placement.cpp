#include "diagnosis/placement.h"

#include <fmt/format.h>

#include <algorithm>

#include "diagnosis/ranges.h"

namespace harborline::diagnosis {
namespace {

constexpr float kMatchM = 0.9F;
// Of a report's objects, the nearest are compared. Fewer are quicker, and tell distortions apart less well.
constexpr std::size_t kMostObjects = 20;
constexpr std::size_t kProposingObjects = 6;
constexpr int kLeastMatches = 3;
constexpr float kLeastReports = 6;
// The most that is looked for, and the least that is named. Honest sensors stay under the latter.
constexpr float kLongestShiftM = 15;
constexpr float kLeastShiftM = 1.5F;  // Along the vehicle.
constexpr float kLeastDriftM = 3;     // In any other direction.
constexpr float kLongestLagS = 2;
constexpr float kLeastLagS = 0.15F;
constexpr float kLeastAnchor = 0.6F;
constexpr float kMovingMps = 3;

// A distortion moves each object by `shift` plus `amount` times a vector of the object's own.
struct Fit {
  Vec2 shift;
  float amount = 0;
  int matches = 0;
  int moving_matches = 0;

  bool beats(const Fit& other) const {
    const auto size = [](const Fit& fit) { return norm(fit.shift) + std::abs(fit.amount); };
    return matches > other.matches || (matches == other.matches && size(*this) < size(other));
  }
};
using Lever = Vec2 (*)(const Detection&);
using Levers = std::array<Vec2, kMostObjects>;

Vec2 no_lever(const Detection& /*object*/) { return {}; }
Vec2 by_range(const Detection& object) { return object.offset; }
Vec2 by_velocity(const Detection& object) { return object.velocity.value_or(Vec2{}); }
Vec2 by_half_length(const Detection& object) {
  if (!object.heading_deg && norm(by_velocity(object)) < kMovingMps) return {};
  return direction_of(object.heading_deg.value_or(heading_of(by_velocity(object)))) *
         (size_or_typical(object.size, object.kind).length / 2);
}

class Matcher {
 public:
  Matcher(std::vector<Detection> objects, std::span<const Reference> references)
      : objects_(std::move(objects)) {
    std::ranges::sort(objects_, {}, [](const Detection& object) { return norm_squared(object.offset); });
    objects_.resize(std::min(objects_.size(), kMostObjects));
    for (const Reference& reference : references) {
      if (reference.support() >= 2) places_.push_back(reference.object.offset);
    }
  }

  int most_matches() const { return static_cast<int>(std::min(objects_.size(), places_.size())); }
  // Chance matches fewer.
  int enough() const { return std::max(kLeastMatches, most_matches() * 2 / 5); }

  Fit undistorted() const { return tried({}, levers(no_lever)); }

  Fit best_shift() const {
    const Levers none = levers(no_lever);
    Fit best;
    for (const Detection& object : std::span(objects_).first(std::min(objects_.size(), kProposingObjects))) {
      for (const Vec2 place : places_) {
        if (is_within(kLongestShiftM, place, object.offset)) keep_better({place - object.offset}, none, best);
      }
    }
    return best;
  }

  Fit best_along(Lever lever, float least, float most) const {
    const Levers all = levers(lever);
    Fit best;
    for (std::size_t index = 0; index < objects_.size(); ++index) {
      const float length = norm(all[index]);
      for (const Vec2 place : length > kMatchM ? std::span(places_) : std::span<const Vec2>()) {
        const Vec2 step = place - objects_[index].offset;
        const float amount = dot(step, all[index]) / (length * length);
        if (std::abs(cross(step, all[index])) < kMatchM * length && amount >= least && amount <= most)
          keep_better({.amount = amount}, all, best);
      }
    }
    return best;
  }

 private:
  Levers levers(Lever lever) const {
    Levers all{};
    std::ranges::transform(objects_, all.begin(), lever);
    return all;
  }

  void keep_better(const Fit& proposed, const Levers& levers, Fit& best) const {
    const Fit fit = tried(proposed, levers);
    if (fit.beats(best)) best = fit;
  }

  // Counts its matches, and refines it by least squares over them.
  Fit tried(Fit fit, const Levers& levers) const {
    Vec2 residuals;
    float moment = 0;
    float leverage = 0;
    for (std::size_t index = 0; index < objects_.size(); ++index) {
      const Vec2 moved = objects_[index].offset + fit.shift + levers[index] * fit.amount;
      const auto match =
          std::ranges::find_if(places_, [&](Vec2 place) { return is_within(kMatchM, place, moved); });
      if (match == places_.end()) continue;
      ++fit.matches;
      fit.moving_matches += is_within(kMovingMps, by_velocity(objects_[index]), {}) ? 0 : 1;
      residuals += *match - moved;
      moment += dot(*match - moved, levers[index]);
      leverage += norm_squared(levers[index]);
    }
    if (leverage > 0) {
      fit.amount += moment / leverage;
    } else if (fit.matches > 0) {
      fit.shift += residuals * (1 / static_cast<float>(fit.matches));
    }
    return fit;
  }

  std::vector<Detection> objects_;
  std::vector<Vec2> places_;
};

std::string two_ways(Vec2 metres, const std::array<const char*, 4>& words) {
  return fmt::format("its objects are all {:.1f} m too far {} and {:.1f} m too far {}", std::abs(metres.x),
                     metres.x > 0 ? words[0] : words[1], std::abs(metres.y),
                     metres.y > 0 ? words[2] : words[3]);
}

}  // namespace

void PlacementCheck::add(const Sender& sender, std::span<const Reference> references) {
  std::vector<Detection> objects;
  for (const Fix& fix : std::span(sender.recent).last(sender.thinned ? sender.recent.size() : 1))
    append_as_seen_from(sender.latest(), fix, objects);
  const Matcher matcher(std::move(objects), references);
  const Fit none = matcher.undistorted();
  const int to_beat_none = none.matches + std::max(2, none.matches / 4);
  const bool may_be_beaten = to_beat_none <= matcher.most_matches();
  const Fit shift = may_be_beaten ? matcher.best_shift() : Fit{};
  const auto best_along = [&](Lever lever, float least, float most) {
    return may_be_beaten ? matcher.best_along(lever, least, most) : Fit{};
  };
  const Fit scale = best_along(by_range, -0.75F, 2.5F);
  const Fit anchor = best_along(by_half_length, -1.5F, 1.5F);
  const Fit lag = best_along(by_velocity, -kLongestLagS, kLongestLagS);
  const int most = std::max({none.matches, shift.matches, scale.matches, anchor.matches, lag.matches});
  if (most < matcher.enough()) return;
  ++matched_;
  sigma_m_ += (sender.latest().report.sigma_m - sigma_m_) / matched_;
  if (most < to_beat_none) {
    ++undistorted_;
    timely_ += none.moving_matches > 0 ? 1 : 0;
    return;
  }
  if (scale.matches == most) scales_.add_if_in_range(-std::log1p(scale.amount));
  if (anchor.matches == most) anchors_.add(-anchor.amount);
  if (lag.matches == most) lags_s_.add(lag.amount);
  if (shift.matches < most) return;
  east_m_.add(-shift.shift.x);
  north_m_.add(-shift.shift.y);
  if (!sender.course_deg) return;
  forward_m_.add(-dot(shift.shift, direction_of(*sender.course_deg)));
  right_m_.add(-cross(shift.shift, direction_of(*sender.course_deg)));
}

bool PlacementCheck::is_timely() const { return timely_ >= std::max(kLeastReports, lags_s_.total()); }

PlacementCheck::Verdicts PlacementCheck::verdicts() const {
  if (matched_ < kLeastReports) return {};
  Verdicts verdicts{Verdict::sound(), Verdict::sound(), Verdict::sound(), Verdict::sound(),
                    undistorted_ >= matched_ * 0.75F};
  // In traffic that all moves one way, several fit alike. The first of those is named.
  float most = std::max(kLeastReports, matched_ * 0.4F);
  Verdict* chosen = nullptr;
  std::string fault;
  const auto propose = [&](Verdict& verdict, float votes, bool is_large, std::string what) {
    if (!is_large || votes < most) return;
    most = votes * 1.1F;
    chosen = &verdict;
    fault = std::move(what);
  };
  const auto propose_shift = [&](const Votes& first, const Votes& second,
                                 const std::array<const char*, 4>& words, const char* cure) {
    const Votes::Peak x = first.peak(8);
    const Votes::Peak y = second.peak(8);
    const float least_m = &first == &forward_m_ && std::abs(y.value) < kMatchM ? kLeastShiftM : kLeastDriftM;
    const float shift_m = norm({x.value, y.value});
    const bool is_large = shift_m >= std::max(least_m, kLeastSigmas * sigma_m_);
    const bool is_doubtful =
        is_large && std::min(x.votes, y.votes) >= most && may_be_a_drift(shift_m, sigma_m_, matched_);
    if (is_doubtful) verdicts.shift = Verdict::doubtful();
    propose(verdicts.shift, std::min(x.votes, y.votes), is_large && !is_doubtful,
            two_ways({x.value, y.value}, words) + cure);
  };
  const Votes::Peak scale = scales_.peak(2);
  propose(verdicts.ranges, scale.votes, std::abs(scale.value) >= kLeastScale, scale_fault(scale.value));
  propose_shift(forward_m_, right_m_, {"forward", "back", "right", "left"},
                ". Give the vehicle's centre as its position, and measure its objects from there");
  propose_shift(east_m_, north_m_, {"east", "west", "north", "south"}, ", so its position is off by as much");
  const Votes::Peak anchor = anchors_.peak(5);
  propose(
      verdicts.anchors, anchor.votes, std::abs(anchor.value) >= kLeastAnchor,
      fmt::format("it gives the {} of each object. Send its centre", anchor.value > 0 ? "front" : "back"));
  const Votes::Peak lag = lags_s_.peak(5);
  propose(verdicts.lag, lag.votes, std::abs(lag.value) >= kLeastLagS,
          fmt::format("its times are {:.2f} s {} the other vehicles', by where it puts moving objects",
                      std::abs(lag.value), lag.value > 0 ? "ahead of" : "behind"));
  if (chosen != nullptr)
    *chosen = Verdict::faulty(fault, chosen == &verdicts.lag ? Fault::kLate : Fault::kOutOfPlace);
  return verdicts;
}

}  // namespace harborline::diagnosis
