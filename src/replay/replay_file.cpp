#include "replay/replay_file.h"

#include <tbb/parallel_for.h>
#include <tbb/parallel_pipeline.h>
#include <tbb/task_arena.h>

#include "base/progress.h"
#include "records/log_writer.h"
#include "records/report_reader.h"
#include "replay/replay.h"

namespace harborline::replay {
namespace {

// Larger blocks cost fewer hand-overs, and keep a thread from the next step for longer.
constexpr std::size_t kBlockBytes = 256 << 10;
// In flight. They ride out a burst of scenes to write.
constexpr int kBatchesPerThread = 16;
// One each to parse, to fuse and to write, and more for many regions, until the busiest region sets the pace.
constexpr int kLeastThreads = 3;
constexpr int kRegionsPerThread = 4;
constexpr int kMostThreads = 16;

// A stretch of the recording on its way down the pipeline.
struct Batch {
  records::LineBlock block;
  std::vector<std::variant<RecordedReport, std::string>> parsed;  // A report, or why the line is none.
  std::vector<Record> records;
  std::vector<std::string> lines;
};

struct Tally {
  std::uint64_t reports = 0;
  records::BrokenLines broken_lines;
  std::uint64_t flags = 0;
  WallTime first_arrival;
  Progress progress;
};

void parse(Batch& batch, records::VehicleNames& names) {
  batch.parsed.clear();
  for (const records::Line& line : batch.block.lines) {
    try {
      RecordedReport report;
      records::parse_report(line, report);
      names.add(report.vehicle);
      batch.parsed.emplace_back(std::move(report));
    } catch (const records::BrokenLine& broken) {
      batch.parsed.emplace_back(broken.what());
    }
  }
}

void take_records(Batch& batch, Replay& replay, Tally& tally) {
  batch.records = replay.take_records();
  for (const Record& record : batch.records)
    tally.flags += std::holds_alternative<FlagRecord>(record) ? 1 : 0;
}

void play(Batch& batch, Replay& replay, Tally& tally) {
  WallTime reached = tally.first_arrival;
  for (auto& line : batch.parsed) {
    if (auto* report = std::get_if<RecordedReport>(&line)) {
      if (tally.reports++ == 0) tally.first_arrival = report->arrives;
      reached = report->arrives;
      replay.feed(std::move(*report));
    } else {
      replay.count_malformed();
      tally.broken_lines.add(std::get<std::string>(line));
    }
  }
  take_records(batch, replay, tally);
  tally.progress.show("replayed {:.0f} s, {} reports", seconds(reached - tally.first_arrival), tally.reports);
}

// Most segments publish in the same step, so one batch may have them all.
void format(Batch& batch, const records::LogFormat& log_format) {
  batch.lines.resize(batch.records.size());
  tbb::parallel_for(std::size_t{0}, batch.records.size(),
                    [&](std::size_t index) { log_format.append(batch.records[index], batch.lines[index]); });
  batch.records.clear();
}

void write(Batch& batch, records::LogWriter& writer) {
  for (const std::string& line : batch.lines) writer.write_lines(line);
  batch.lines.clear();
}

void sum_up(const Tally& tally, const Replay& replay) {
  std::string refusals;
  const auto counts = replay.refusals();
  for (std::size_t cause = 0; cause < counts.size(); ++cause) {
    if (counts[cause] > 0) refusals += fmt::format(", {} refused as {}", counts[cause], kRefusalNames[cause]);
  }
  fmt::print(stderr, "replayed {} reports: {} flags{}\n", tally.reports, tally.flags, refusals);
}

// A step has work for only so many. Idle threads spin, and slow those that have work.
int threads_for(const City& city) {
  const int wanted =
      std::min(kLeastThreads + static_cast<int>(city.region_count()) / kRegionsPerThread, kMostThreads);
  return std::min(wanted, tbb::this_task_arena::max_concurrency());
}

void stream(const City& city, const trust::SensorModel& model, const std::filesystem::path& reports,
            const std::filesystem::path& log) {
  records::LineReader reader(reports);
  records::VehicleNames names;
  records::LogWriter writer(log, {city, names});
  Replay replay(city, model);
  Tally tally;

  // Batches finish in order, so one is free again by the time its turn comes round.
  std::vector<Batch> batches(static_cast<std::size_t>(kBatchesPerThread) *
                             tbb::this_task_arena::max_concurrency());
  std::size_t batches_read = 0;
  const auto read = [&](tbb::flow_control& control) {
    Batch* batch = &batches[batches_read++ % batches.size()];
    if (!reader.next_block(batch->block, kBlockBytes)) control.stop();
    return batch;
  };
  const auto stage = [](tbb::filter_mode mode, auto work) {
    return tbb::make_filter<Batch*, Batch*>(mode, [work](Batch* batch) {
      work(*batch);
      return batch;
    });
  };
  constexpr auto kInOrder = tbb::filter_mode::serial_in_order;
  constexpr auto kParallel = tbb::filter_mode::parallel;
  tbb::parallel_pipeline(
      batches.size(),
      tbb::make_filter<void, Batch*>(kInOrder, read) &
          stage(kParallel, [&](Batch& batch) { parse(batch, names); }) &
          stage(kInOrder, [&](Batch& batch) { play(batch, replay, tally); }) &
          stage(kParallel, [&](Batch& batch) { format(batch, writer.format()); }) &
          tbb::make_filter<Batch*, void>(kInOrder, [&](Batch* batch) { write(*batch, writer); }));

  Batch last;
  replay.finish();
  take_records(last, replay, tally);
  format(last, writer.format());
  write(last, writer);
  writer.flush();
  if (tally.reports == 0 && tally.broken_lines.count() > 0)
    throw Error("{}: no line is a report", reports.string());
  sum_up(tally, replay);
}

}  // namespace

void replay_file(const City& city, const trust::SensorModel& model, const std::filesystem::path& reports,
                 const std::filesystem::path& log) {
  tbb::task_arena(threads_for(city)).execute([&] { stream(city, model, reports, log); });
}

}  // namespace harborline::replay
