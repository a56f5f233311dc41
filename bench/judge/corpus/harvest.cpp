#include "corpus/harvest.h"

#include <fmt/format.h>

#include "corpus/verdicts.h"
#include "judge/scales.h"
#include "replay/replay.h"

namespace harborline::corpus {
namespace {

// Between the rows of a run. One that is old changes slowly, and may go on for minutes.
constexpr float kRowEveryS[]{0.15F, 0.95F};
constexpr float kOldS = 6;

struct Field {
  Harvest harvest;
  WallTime now;
  absl::flat_hash_map<VehicleId, std::array<float, 2>> due_s;  // The next rows, of young runs and old.
};

std::string_view route_of(const judge::Pair& pair, const judge::Scales& scales) {
  if (pair.guilt() < judge::kConvicting) return "slow sum";
  if (pair.run_guilt() < judge::kConvicting) return "pieces";
  return scales.learnt_strength(pair) < pair.strength ? "plain rule" : "ratio";
}

std::string cause_of_blame(const judge::Dossier& dossier, const judge::Scales& scales) {
  const auto pair = std::ranges::find_if(dossier.pairs, &judge::Pair::is_flagged);
  if (pair == dossier.pairs.end()) return "broad";
  const std::string_view head = pair->lie == judge::Lie::kTurned
                                    ? "turned"
                                    : ratio::kHeadNames[ratio::head_of(pair->lie, pair->family)];
  return fmt::format("{}, {}", head, route_of(*pair, scales));
}

class Tap final : public judge::Observer {
 public:
  explicit Tap(Field& field) : field_(field) {}

  bool blames() const override { return true; }
  void sample(const sight::Examination& /*examination*/, const sight::Look& /*look*/,
              const sight::View& /*view*/, const sight::CloseView* /*close*/) override {}

  void judged(const sight::Examination& examination, const judge::Scales& scales,
              const judge::Dossier& dossier) override {
    Story& story = field_.harvest.story;
    const VehicleId vehicle = examination.sender.vehicle;
    const float time_s = story.second_of(field_.now);
    if (dossier.stamp().down_weighted() && !story.vehicle(vehicle).blamed_s)
      story.blame(vehicle, time_s,
                  cause_of_blame(dossier, scales) + (scales.errs ? "" : ", with a clean record"));
    std::array<float, 2>& due_s = field_.due_s[vehicle];
    const std::array is_due{time_s >= due_s[0], time_s >= due_s[1]};
    for (const judge::Pair& pair : dossier.pairs) {
      const std::size_t old = pair.length_s > kOldS ? 1 : 0;
      if (!is_due[old] || !scales.weighs(pair) || !is_ripe(pair)) continue;
      due_s[old] = time_s + kRowEveryS[old];
      const std::optional<std::size_t> lie = story.lie_about(vehicle, pair.position);
      if (!lie && story.vehicle(vehicle).liar) continue;
      field_.harvest.rows.push_back(
          {static_cast<float>(ratio::head_of(pair.lie, pair.family)),
           static_cast<float>(story.index_of(vehicle)), time_s, lie ? static_cast<float>(*lie) : -1,
           lie ? story.episode(*lie).witnessed_s() : 0, pair.position, scales.features_of(pair)});
    }
  }

 private:
  static bool is_ripe(const judge::Pair& pair) {
    return pair.may_convict() && pair.run.mass_s > 0 &&
           pair.length_s + ratio::credit_s(pair.lie, pair.family, pair.run) >=
               judge::kLimitsS[raw(pair.lie)][raw(pair.family)] - 1e-3F;
  }

  Field& field_;
};

}  // namespace

Harvest harvest(const Draw& draw) {
  const std::unique_ptr<evaluate::Recording> recording = open(draw);
  const City& city = recording->city();
  const judge::SensorModel model;
  Field field;
  Story& story = field.harvest.story;
  replay::Replay replay(city, model, [&] { return std::make_unique<Tap>(field); });
  std::optional<Verdicts> verdicts;
  if (!draw.order.restless) verdicts.emplace(city);
  TruthFrame truth;
  for (std::vector<RecordedReport> reports; recording->advance(truth, reports);) {
    story.add(truth);
    if (verdicts) verdicts->add(std::move(truth), recording->slips());
    for (RecordedReport& report : reports) {
      story.add(report);
      field.now = report.arrives;
      replay.feed(std::move(report));
    }
    std::vector<Record> records = replay.take_records();
    if (verdicts) verdicts->add(std::move(records));
  }
  replay.finish();
  if (verdicts) {
    verdicts->add(replay.take_records());
    field.harvest.verdicts = verdicts->finish();
  }
  field.harvest.description = recording->describe();
  return std::move(field.harvest);
}

}  // namespace harborline::corpus
