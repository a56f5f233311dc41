#include "replay/replay_file.h"

#include "base/cores.h"
#include "base/progress.h"
#include "records/broken_lines.h"
#include "replay/intake.h"
#include "replay/replay.h"
#include "replay/scribe.h"

namespace harborline::replay {
namespace {

// One each to parse, to fuse and to write, and more for many regions, until the busiest region sets the pace.
constexpr std::size_t kLeastThreads = 3;
constexpr std::size_t kRegionsPerThread = 4;
constexpr std::size_t kMostThreads = 16;

std::size_t threads_for(const City& city) {
  return std::min({kLeastThreads + city.region_count() / kRegionsPerThread, kMostThreads, available_cores()});
}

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
    while (Intake::Piece* piece = next_piece()) {
      feed(*piece);
      intake_.pop();
      crew_.nudge();
      pass_on_records();
    }
    replay_.finish();
    pass_on_records();
    await_room();
    scribe_.end_piece();
    crew_.help_until([this] { return scribe_.all_written(); });
    writer_.flush();
  }

  bool found_only_broken_lines() const { return reports_ == 0 && broken_lines_.count() > 0; }

  void sum_up() const {
    std::string refusals;
    const auto counts = replay_.refusals();
    for (std::size_t cause = 0; cause < counts.size(); ++cause) {
      if (counts[cause] > 0)
        refusals += fmt::format(", {} refused as {}", counts[cause], kRefusalNames[cause]);
    }
    fmt::print(stderr, "replayed {} reports: {} flags{}\n", reports_, flags_, refusals);
  }

 private:
  Intake::Piece* next_piece() {
    crew_.help_until([this] { return intake_.front() != nullptr || intake_.exhausted(); });
    return intake_.front();
  }

  void feed(Intake::Piece& piece) {
    for (auto& line : piece) {
      if (auto* report = std::get_if<RecordedReport>(&line)) {
        if (reports_++ == 0) first_arrival_ = report->arrives;
        last_arrival_ = report->arrives;
        replay_.feed(std::move(*report));
      } else {
        replay_.count_malformed();
        broken_lines_.add(std::get<std::string>(line));
      }
    }
    progress_.show("replayed {:.0f} s, {} reports", seconds(last_arrival_ - first_arrival_), reports_);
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

  std::uint64_t reports_ = 0;
  std::uint64_t flags_ = 0;
  records::BrokenLines broken_lines_;
  WallTime first_arrival_;
  WallTime last_arrival_;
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
