#include "replay/replay_file.h"

#include "base/progress.h"
#include "replay/log_pipeline.h"
#include "replay/replay.h"
#include "replay/report_pipeline.h"

namespace harborline::replay {
namespace {

class Run {
 public:
  Run(const City& city, const judge::SensorModel& model, const std::filesystem::path& reports,
      records::Arrivals arrivals, const std::filesystem::path& log, Term term, bool with_ground)
      : input_(records::RecordingLines(reports, arrivals), names_),
        writer_(log, {city, names_}),
        output_(writer_),
        pool_(threads_for(city),
              [this] { return output_.write_some() || input_.parse_some() || output_.format_some(); }),
        replay_(city, model, {}, &pool_, term) {
    if (with_ground) replay_.ask_for_ground();
    // A model is found by its own spelling. Of two for one make the last counts, as in a cluster.
    for (auto make = model.makes.rbegin(); make != model.makes.rend(); ++make)
      input_.spell_make(make->second.name);
  }

  void play() {
    input_.drain(
        pool_, [this](RecordedReport& report) { feed(report); }, [this] { replay_.count_malformed(); });
    replay_.finish();
    pass_on_records();
    await_room();
    output_.end_piece();
    pool_.help_until([this] { return output_.all_written(); });
    writer_.flush();
  }

  void sum_up() const {
    if (input_.reports() == 0 && input_.broken_lines() > 0)
      throw Error("{}: no line is a report", input_.name());
    std::string refusals;
    const auto counts = replay_.refusals();
    for (std::size_t cause = 0; cause < counts.size(); ++cause) {
      if (counts[cause] > 0)
        refusals += fmt::format(", {} refused as {}", counts[cause], kRefusalNames[cause]);
    }
    fmt::print(stderr, "replayed {} reports: {} flags{}\n", input_.reports(), flags_, refusals);
  }

 private:
  void feed(RecordedReport& report) {
    if (input_.reports() == 1) first_arrival_ = report.arrives;
    progress_.show("replayed {:.0f} s, {} reports", seconds(report.arrives - first_arrival_),
                   input_.reports());
    replay_.feed(std::move(report));
    pass_on_records();
  }

  void await_room() {
    pool_.help_until([this] { return output_.has_room(); });
  }

  void pass_on_records() {
    for (Record& record : replay_.take_records()) {
      flags_ += std::holds_alternative<FlagRecord>(record) ? 1 : 0;
      await_room();
      if (output_.add(std::move(record))) pool_.nudge();
    }
  }

  records::VehicleNames names_;
  ReportPipeline input_;
  records::LogWriter writer_;
  LogPipeline output_;
  WorkerPool pool_;  // After all that its tasks use.
  Replay replay_;

  std::uint64_t flags_ = 0;
  WallTime first_arrival_;
  Progress progress_;
};

}  // namespace

void replay_file(const City& city, const judge::SensorModel& model, const std::filesystem::path& reports,
                 records::Arrivals arrivals, const std::filesystem::path& log, Term term, bool with_ground) {
  Run run(city, model, reports, arrivals, log, term, with_ground);
  run.play();
  run.sum_up();
}

}  // namespace harborline::replay
