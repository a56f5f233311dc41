#include "replay/replay_file.h"

#include "base/progress.h"
#include "replay/intake.h"
#include "replay/replay.h"
#include "replay/scribe.h"

namespace harborline::replay {
namespace {

class Run {
 public:
  Run(const City& city, const trust::SensorModel& model, const std::filesystem::path& reports,
      const std::filesystem::path& log)
      : intake_(reports, names_),
        writer_(log, {city, names_}),
        scribe_(writer_),
        crew_(threads_for(city),
              [this] { return scribe_.write_some() || intake_.parse_some() || scribe_.format_some(); }),
        replay_(city, model, {}, &crew_) {}

  void play() {
    intake_.drain(
        crew_, [this](RecordedReport& report) { feed(report); }, [this] { replay_.count_malformed(); });
    replay_.finish();
    pass_on_records();
    await_room();
    scribe_.end_piece();
    crew_.help_until([this] { return scribe_.all_written(); });
    writer_.flush();
  }

  bool found_only_broken_lines() const { return intake_.reports() == 0 && intake_.broken_lines() > 0; }

  void sum_up() const {
    std::string refusals;
    const auto counts = replay_.refusals();
    for (std::size_t cause = 0; cause < counts.size(); ++cause) {
      if (counts[cause] > 0)
        refusals += fmt::format(", {} refused as {}", counts[cause], kRefusalNames[cause]);
    }
    fmt::print(stderr, "replayed {} reports: {} flags{}\n", intake_.reports(), flags_, refusals);
  }

 private:
  void feed(RecordedReport& report) {
    if (intake_.reports() == 1) first_arrival_ = report.arrives;
    progress_.show("replayed {:.0f} s, {} reports", seconds(report.arrives - first_arrival_),
                   intake_.reports());
    replay_.feed(std::move(report));
    pass_on_records();
  }

  void await_room() {
    crew_.help_until([this] { return scribe_.has_room(); });
  }

  void pass_on_records() {
    for (Record& record : replay_.take_records()) {
      flags_ += std::holds_alternative<FlagRecord>(record) ? 1 : 0;
      await_room();
      if (scribe_.add(std::move(record))) crew_.nudge();
    }
  }

  records::VehicleNames names_;
  Intake intake_;
  records::LogWriter writer_;
  Scribe scribe_;
  Crew crew_;  // After all that its chores use.
  Replay replay_;

  std::uint64_t flags_ = 0;
  WallTime first_arrival_;
  Progress progress_;
};

}  // namespace

void replay_file(const City& city, const trust::SensorModel& model, const std::filesystem::path& reports,
                 const std::filesystem::path& log) {
  Run run(city, model, reports, log);
  run.play();
  if (run.found_only_broken_lines()) throw Error("{}: no line is a report", reports.string());
  run.sum_up();
}

}  // namespace harborline::replay
