#include "judge/census.h"

#include "base/prefetch.h"

namespace harborline::judge {
namespace {

// A named make that nobody has calibrated may be a camera, until others of it show better. More accuses fewer
// of its first vehicles, and lets them resize more.
constexpr float kGuessedSizeVariance = 0.012F;

// Until then, each of its vehicles is taken to place things as it is seen to, but no worse than a camera.
float guessed(std::size_t rate, const Tally& own) {
  constexpr float kMostPlaceVariance = 0.2F;
  constexpr float kMostDepthVariance = 0.32F;
  const RateTraits& traits = kRateTraits[rate];
  if (rate == kSizeVariance) return kGuessedSizeVariance;
  if ((rate != kPlaceVariance && rate != kDepthVariance) || own.samples < traits.enough) return traits.prior;
  return std::clamp(own.sum / own.samples, traits.prior,
                    rate == kPlaceVariance ? kMostPlaceVariance : kMostDepthVariance);
}

}  // namespace

// The groups' values of one rate, in order, each as wide as its say.
class Census::Ranking {
 public:
  struct Entry {
    float value = 0;
    float say = 0;
    GroupId group{};
    Voice* voice = nullptr;
    float stray = 0;  // By which it may pass the rest: what one error adds to it, or more.
    float below = 0;  // The says before it,
    float sum = 0;    // and their values, each times its say.
  };

  void rank() {
    std::ranges::sort(entries, {}, [](const Entry& entry) { return std::pair(entry.value, entry.group); });
    total_ = 0;
    for (Entry& entry : entries) entry.below = std::exchange(total_, total_ + entry.say);
    const float most = kMostTimesOrdinary * at(total_ * 2 / 3).value;
    float sum = 0;
    for (Entry& entry : entries) {
      entry.value = std::min(entry.value, most + entry.stray);
      entry.sum = std::exchange(sum, sum + entry.value * entry.say);
    }
  }

  Estimate without(const Entry& own) const {
    const float total = total_ - own.say;
    const float trimmed = std::max(kTrimmedShare * total, kTrimmedGroups);
    const float top = total - trimmed;
    const auto mean_from = [&](float bottom) {
      const auto others_up_to = [&](float says) {
        return says <= own.below ? sum_up_to(says) : sum_up_to(says + own.say) - own.value * own.say;
      };
      const float kept = top - bottom;
      return kept < kLeastSay ? Mean{} : Mean{(others_up_to(top) - others_up_to(bottom)) / kept, kept};
    };
    return {mean_from(trimmed), top - trimmed < 1 ? mean_from(std::max(top - 1, 0.0F)) : Mean{}};
  }

  std::vector<Entry> entries;

 private:
  static constexpr float kLeastSay = 0.01F;  // Less is mostly rounding.

  // No group counts as worse than so many times what two thirds of them keep under, and one error more. So a
  // fifth of a make can't teach a rate that the rest don't show.
  static constexpr float kMostTimesOrdinary = 3;

  const Entry& at(float says) const {
    return *std::prev(std::ranges::upper_bound(entries, says, {}, &Entry::below));
  }

  float sum_up_to(float says) const {
    const Entry& last = at(says);
    return last.sum + last.value * (says - last.below);
  }

  float total_ = 0;
};

void Census::note(const Identity& sender, const Tallies& tallies, bool awaits_verdict) {
  Make& make = makes_[sender.make];
  const auto [voice, is_new] = make.groups.try_emplace(sender.group);
  if (is_new) voice->second.others = make.all;
  const std::ptrdiff_t first = awaits_verdict ? kMissOverLower : 0;
  std::copy(tallies.begin() + first, tallies.end(), voice->second.tallies.begin() + first);
  voice->second.round = round_;
}

void Census::hear(const Census& other) {
  round_ = std::max(round_, other.round_);
  for (const auto& [id, theirs] : other.makes_) {
    Make& make = makes_.try_emplace(id, Make{.all = theirs.all}).first->second;
    for (const auto& [group, voice] : theirs.groups) {
      if (Voice& own = make.groups.try_emplace(group, voice).first->second; own.round < voice.round)
        own = voice;
    }
  }
}

void Census::end_round() {
  if (++round_ % kCountEveryRounds != 0) return;
  absl::erase_if(makes_, [&](auto& make) {
    absl::erase_if(make.second.groups,
                   [&](const auto& entry) { return round_ - entry.second.round > kCensusMemoryRounds; });
    return make.second.groups.empty();
  });
  for (auto& [id, make] : makes_) make.count();
}

// A trimmed mean of the groups' rates, each weighted by its samples up to a full say.
void Census::Make::count() {
  Ranking ranking;
  for (std::size_t rate = 0; rate < kRateCount; ++rate) {
    ranking.entries.clear();
    // A share of misses is bounded already, and honest groups meet the hard views very unevenly.
    const auto most_missed = static_cast<float>(rate < kLongGhosts);
    for (auto& [group, voice] : groups) {
      const Tally& tally = voice.tallies[rate];
      ranking.entries.push_back({tally.samples > 0 ? tally.sum / tally.samples : 0,
                                 std::min(tally.samples / kRateTraits[rate].enough, 1.0F), group, &voice,
                                 most_missed + 1 / std::max(tally.samples, 1.0F)});
    }
    ranking.rank();
    all[rate] = ranking.without({});
    for (const Ranking::Entry& entry : ranking.entries) entry.voice->others[rate] = ranking.without(entry);
  }
}

const Census::Count& Census::Make::without(GroupId group) const {
  const auto voice = groups.find(group);
  return voice == groups.end() ? all : voice->second.others;
}

void Census::expect(const Identity& sender) const {
  if (const auto make = makes_.find(sender.make); make != makes_.end())
    hint(make->second.without(sender.group));
}

MakeRates Census::rates_for(const Identity& sender, const MakeModel& model, const Dossier& dossier) const {
  static constexpr Count kNone{};
  const auto make = makes_.find(sender.make);
  const Count& count = make == makes_.end() ? kNone : make->second.without(sender.group);
  MakeRates found;
  Rates& rates = found.rates;
  for (std::size_t rate = 0; rate < kRateCount; ++rate) {
    const float remembered = dossier.make_rates[rate];
    const auto& [trimmed, floor] = count[rate];
    // Older models have only the mean of both axes.
    const std::size_t modelled = rate == kDepthVariance ? std::size_t{kPlaceVariance} : rate;
    const bool may_guess = sender.make != kDefaultMake && model.usual[modelled] == kRateTraits[rate].prior &&
                           (rate == kSizeVariance || trimmed.says < 1);
    const float usual = may_guess ? guessed(rate, dossier.tallies[rate]) : model.usual[modelled];
    const auto with_prior = [usual](const Mean& mean) {
      return std::lerp(usual, mean.value, mean.says / (mean.says + kPriorGroups));
    };
    rates[rate] = std::max(trimmed.says < 1 && remembered > 0 ? remembered : with_prior(trimmed),
                           model.least[modelled]);
    found.learnt[rate] = trimmed.says >= 1 ? rates[rate] : remembered;
    if (floor.says > 0 && floor.value > rates[rate]) rates[rate] = std::max(rates[rate], with_prior(floor));
  }
  found.is_heard = found.learnt[kSlips] > 0 || count[kSlips].floor.says > 0.99F;
  return found;
}

}  // namespace harborline::judge
