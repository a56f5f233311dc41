#include "calibrate/record.h"

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <deque>

#include "judge/scales.h"
#include "replay/replay.h"

namespace harborline::calibrate {
namespace {

using sight::Listing;
using sight::Look;

constexpr float kBlindS = 1;
// A longer wait between two reports is a stop or an outage, and no driving.
constexpr float kLongestIntervalS = 6;
constexpr double kSlowShare = 0.1;
// A sighting this near an object is of that object, whichever track it went to.
constexpr float kSameObjectM = 2 * sight::kCrowdM;
// One in this many is kept of the samples that the model gives these odds.
constexpr std::uint32_t kThinning = 8;
constexpr float kUnsurprisingNats = 2;
constexpr std::size_t kMostSamples = 400'000;  // For a make in one region. Each is 200 to 500 bytes.

Pace median_of(const Paces& paces, std::size_t reports) {
  std::size_t quicker = 0;
  for (const auto& [pace, count] : paces) {
    if (2 * (quicker += count) > reports)
      return {static_cast<float>(pace.first) / 100, static_cast<float>(pace.second) / 100};
  }
  return {};
}

class Recorder : public judge::Observer {
 public:
  Recorder(const judge::SensorModel& model, std::map<MakeId, MakeRecord>& makes)
      : model_(model), makes_(makes) {}

  void sample(const sight::Examination& examination, const Look& look, const sight::View& view,
              const sight::CloseView* close) override {
    Sample sample{view, examination.sender.vehicle};
    if (close != nullptr) sample.close.assign(close->begin(), close->end());
    if (look.listing == Listing::kNone) {
      waiting_[sample.vehicle].push_back({sample, look.object, -examination.elapsed_s});
    } else {
      keep(examination.sender.make, sample);
    }
  }

  void judged(const sight::Examination& examination, const judge::Scales& scales,
              const judge::Dossier& /*dossier*/) override {
    const Identity& sender = examination.sender;
    std::erase_if(waiting_[sender.vehicle], [&](Waiting& waiting) { return settle(examination, waiting); });
    MakeRecord& make = makes_[sender.make];
    make.judged_s += scales.step_s;
    const bool is_driving = examination.elapsed_s <= kLongestIntervalS;
    if (is_driving)
      ++make.paces[sender.vehicle]
                  [{std::lround(examination.elapsed_s * 100), std::lround(scales.step_s * 100)}];
    if (std::ranges::any_of(examination.looks, [](const Look& look) { return look.others.seen >= 2; }))
      make.witnessed_s += is_driving ? examination.elapsed_s : scales.step_s;
    for (std::size_t rate = 0; rate < sight::kRateCount; ++rate)
      make.rate_seconds[rate] += scales.rates[rate] * scales.step_s;
  }

 private:
  struct Waiting {
    Sample sample;
    ObjectId object{};
    float waited_s = 0;
  };

  // Whether the sample needs no more waiting.
  bool settle(const sight::Examination& examination, Waiting& waiting) {
    const auto look = std::ranges::find(examination.looks, waiting.object, &Look::object);
    if (look == examination.looks.end() || look->others.seen == 0 || examination.elapsed_s > 2 * kBlindS)
      return true;
    const auto lists_it = [&](const Look& other) {
      return other.listing == Listing::kListed && other.others.seen < 2 &&
             norm(other.claim.position - look->reference.position) < kSameObjectM;
    };
    waiting.waited_s += examination.elapsed_s;
    waiting.sample.blind =
        look->listing == Listing::kNone && std::ranges::none_of(examination.looks, lists_it);
    if (waiting.sample.blind && waiting.waited_s < kBlindS - 0.01F) return false;
    keep(examination.sender.make, waiting.sample);
    return true;
  }

  void keep(MakeId make, Sample sample) {
    const float nats = sight::odds_nats(model_.of(make).forest, sample.view);
    if (sample.blind ? nats < 0 : nats > kUnsurprisingNats) {
      if (++unsurprising_ % kThinning != 0) return;
      sample.weight = kThinning;
    }
    std::vector<Sample>& samples = makes_[make].samples;
    samples.push_back(sample);
    if (samples.size() >= kMostSamples) thin_out(samples, kMostSamples / 2);
  }

  const judge::SensorModel& model_;
  std::map<MakeId, MakeRecord>& makes_;
  absl::flat_hash_map<VehicleId, std::vector<Waiting>> waiting_;
  std::uint32_t unsurprising_ = 0;
};

class Sweeper : public judge::Observer {
 public:
  explicit Sweeper(Sweep& sweep) : sweep_(sweep) {}

  void sample(const sight::Examination& /*examination*/, const Look& /*look*/, const sight::View& /*view*/,
              const sight::CloseView* /*close*/) override {}
  void judged(const sight::Examination& examination, const judge::Scales& scales,
              const judge::Dossier& dossier) override {
    sweep_.note(examination.sender, scales, dossier);
  }

 private:
  Sweep& sweep_;
};

void play(const Source& source, replay::Replay&& replay) {
  source([&](RecordedReport report) {
    replay.feed(std::move(report));
    replay.take_records();
  });
  replay.finish();
}

void add(MakeRecord&& part, MakeRecord& whole) {
  whole.judged_s += part.judged_s;
  for (const auto& [vehicle, paces] : part.paces) {
    for (const auto& [pace, count] : paces) whole.paces[vehicle][pace] += count;
  }
  whole.witnessed_s += part.witnessed_s;
  whole.samples.insert(whole.samples.end(), part.samples.begin(), part.samples.end());
  part.samples = {};
  for (std::size_t rate = 0; rate < sight::kRateCount; ++rate)
    whole.rate_seconds[rate] += part.rate_seconds[rate];
}

}  // namespace

Pace slow_pace_of(const MakeRecord& record) {
  std::vector<std::pair<Pace, double>> vehicles;
  double all_s = 0;
  for (const auto& [vehicle, paces] : record.paces) {
    std::size_t reports = 0;
    for (const auto& [pace, count] : paces) reports += count;
    const Pace usual = median_of(paces, reports);
    all_s += vehicles.emplace_back(usual, static_cast<double>(reports) * usual.interval_s).second;
  }
  std::ranges::stable_sort(vehicles, std::greater{}, [](const auto& each) { return each.first.interval_s; });
  double slower_s = 0;
  for (const auto& [pace, driven_s] : vehicles) {
    if ((slower_s += driven_s) > kSlowShare * all_s) return pace;
  }
  return {};
}

void thin_out(std::vector<Sample>& samples, std::size_t most) {
  // Each pass lets one sample stand for two of the lightest.
  for (float lightest = 1; samples.size() > most; lightest *= 2) {
    bool dropped = false;
    std::erase_if(samples, [&](Sample& sample) {
      // Blind samples and trucks are few, and matter most.
      const float worth =
          (sample.blind ? 8.0F : 1.0F) * (sample.view[sight::kFamily] == raw(Family::kLarge) ? 4.0F : 1.0F);
      if (sample.weight * worth > lightest) return false;
      sample.weight *= 2;
      return dropped = !dropped;
    });
  }
}

std::map<MakeId, MakeRecord> record_makes(const City& city, const judge::SensorModel& model,
                                          const Source& source, replay::WorkerPool* pool) {
  std::deque<std::map<MakeId, MakeRecord>> regions;
  std::map<MakeId, MakeRecord> makes;
  absl::flat_hash_set<std::string> named;
  const Source naming = [&](const std::function<void(RecordedReport)>& take) {
    source([&](RecordedReport report) {
      if (named.insert(report.make).second)
        makes.try_emplace(identity_of(report).make, MakeRecord{report.make});
      take(std::move(report));
    });
  };
  play(naming,
       {city, model, [&] { return std::make_unique<Recorder>(model, regions.emplace_back()); }, pool});
  for (auto& region : regions) {
    for (auto& [make, part] : region) add(std::move(part), makes[make]);
  }
  return makes;
}

void sweep_thresholds(const City& city, const judge::SensorModel& model, const Source& source,
                      replay::WorkerPool* pool, Sweep& sweep) {
  play(source, {city, model, [&] { return std::make_unique<Sweeper>(sweep); }, pool});
}

}  // namespace harborline::calibrate
