#include <absl/strings/ascii.h>
#include <oneapi/tbb/parallel_pipeline.h>

#include <csignal>

#include "base/counted.h"
#include "base/utc.h"
#include "base/whole_output.h"
#include "cli/command.h"
#include "cli/operator_options.h"
#include "console/archivist.h"
#include "console/object_export.h"
#include "console/past.h"
#include "records/report_writer.h"

namespace harborline::cli {
namespace {

using incidents::Archive;
using incidents::Span;

// Vehicles this near a segment can see into it, or witness those that do.
constexpr float kAroundM = 150;
// So much is in memory at once.
constexpr Duration kStep = 20s;
// Reports become text side by side. A batch's text should fit a core's cache.
constexpr std::size_t kBatchReports = 64;
constexpr std::size_t kMostBatches = 32;

volatile std::sig_atomic_t interrupted = 0;

struct Options {
  std::filesystem::path directory;
  std::filesystem::path file;
  incidents::Limits limits;
  console::Period period;
  std::string segment;
  std::vector<double> at;
  std::string log;
  std::string reports;
  std::string city;
  bool as_json = false;
  std::string format;
  Duration every = console::ExportPlan{}.every;
};

int keep(const Options& options) {
  const cluster::Directory directory(options.directory);
  require_apart(directory.own_files(), {options.file});
  const auto on_started = [] {
    for (const int signal : {SIGINT, SIGTERM}) std::signal(signal, [](int) { interrupted = 1; });
    fmt::print(stderr, "archiving\n");
  };
  console::keep_archive(directory, options.file, options.limits, on_started, [] { return interrupted != 0; });
  return 0;
}

Span extent_of(Archive& archive, const Options& options) {
  const auto extent = archive.extent();
  if (!extent) throw Error("{}: it holds nothing yet", options.file.string());
  return *extent;
}

Span asked_of(Span kept, const console::Period& period) {
  const console::Period open;
  const Span span{period.since == open.since ? kept.from : period.since,
                  period.until == open.until ? kept.to : period.until};
  if (span.from >= kept.to || span.to <= kept.from)
    throw Error("the archive runs only from {} to {}", utc_text(kept.from), utc_text(kept.to));
  return span;
}

void print_holes(std::FILE* stream, const std::vector<incidents::Hole>& holes) {
  for (const auto& [region, span, cause] : holes) {
    fmt::print(stream, "A hole of {:.1f} s from {}{}: {}.\n", seconds(span.to - span.from),
               utc_text(span.from), region == kNoRegion ? "" : ", in " + region_name(region), cause);
  }
}

int list_holes(const Options& options) {
  Archive archive(options.file, Archive::kRead);
  const Span kept = extent_of(archive, options);
  const auto holes = archive.holes({}, asked_of(kept, options.period));
  if (options.as_json) {
    fmt::print("{}\n",
               console::text_of({{"kept", console::json_of(kept)}, {"holes", console::json_of(holes)}}));
    return 0;
  }
  fmt::print("It runs from {} to {}.\n", utc_text(kept.from), utc_text(kept.to));
  print_holes(stdout, holes);
  return 0;
}

std::optional<SegmentId> segment_in(const City& city, const Options& options) {
  const bool is_place =
      !options.at.empty() && std::abs(options.at[0]) <= 90 && std::abs(options.at[1]) <= 180;
  return is_place ? city.segment_at(city.plane().to_plane({options.at[0], options.at[1]}))
                  : city.segment_named(options.segment);
}

// A log has one map, so the segment must be the same in all the maps of the span.
SegmentId segment_throughout(Span span, const City& first, Archive& archive, const Options& options) {
  const auto segment = segment_in(first, options);
  if (!segment) throw Error("the map of that time has no such {}", options.at.empty() ? "segment" : "place");
  const Segment& was = first.segment(*segment);
  for (const WallTime time : archive.new_maps(span)) {
    const City next = archive.map_at(time);
    if (segment_in(next, options) != segment || next.segment(*segment).name != was.name ||
        next.segment(*segment).region != was.region) {
      throw Error(
          "a new map changed that road at {}. Ask once with --until {:.6f}, and once with that as --since",
          utc_text(time), unix_seconds(time));
    }
  }
  return *segment;
}

void write_reports(std::span<const RecordedReport> reports, OutputFile& recording) {
  using Batch = std::span<const RecordedReport>;
  const auto take = [&](tbb::flow_control& flow) {
    if (reports.empty()) flow.stop();
    const Batch batch = reports.first(std::min(reports.size(), kBatchReports));
    reports = reports.subspan(batch.size());
    return batch;
  };
  const auto spell = [](Batch batch) {
    std::string lines;
    for (const RecordedReport& report : batch) records::append_report(report, lines);
    return lines;
  };
  const auto write = [&](const std::string& lines) { recording.write(lines); };
  tbb::parallel_pipeline(kMostBatches,
                         tbb::make_filter<void, Batch>(tbb::filter_mode::serial_in_order, take) &
                             tbb::make_filter<Batch, std::string>(tbb::filter_mode::parallel, spell) &
                             tbb::make_filter<std::string, void>(tbb::filter_mode::serial_in_order, write));
}

int show(const Options& options) {
  require_apart({options.file}, {options.log, options.reports, options.city});
  Archive archive(options.file, Archive::kRead);
  const Span kept = extent_of(archive, options);
  const Span span = asked_of(kept, options.period);
  const City city = archive.map_at(span.from);
  const SegmentId segment = segment_throughout(span, city, archive, options);
  const std::array own{city.segment(segment).region};
  std::vector<RegionId> around =
      options.reports.empty() ? std::vector<RegionId>() : city.regions_that_see_into(own[0], kAroundM);
  around.push_back(own[0]);

  archive.let_go();  // Even opening a pipe may take any time.
  if (!options.city.empty()) write_whole_output(options.city, to_geojson(city));
  records::VehicleNames names;
  std::optional<records::LogWriter> log;
  std::optional<OutputFile> recording;
  if (!options.log.empty() || options.reports.empty())
    log.emplace(options.log.empty() ? "-" : options.log, records::LogFormat{city, names});
  if (!options.reports.empty()) recording.emplace(options.reports);
  std::vector<incidents::Hole> holes = archive.holes(around, span);
  for (WallTime from = std::max(span.from, kept.from - kStep); from < std::min(span.to, kept.to);
       from += kStep) {
    const Span step{from, std::min(from + kStep, span.to)};
    std::ranges::move(archive.holes(around, step), std::back_inserter(holes));
    const auto scenes = log ? archive.scenes(own, step, names) : std::vector<SceneRecord>();
    const auto reports = recording ? archive.reports(around, step) : std::vector<RecordedReport>();
    archive.let_go();  // The output's reader may take any time.
    if (log) {
      for (const SceneRecord& record : scenes)
        if (record.scene.segment == segment) log->write(record);
      log->flush();
    }
    if (recording) {
      write_reports(reports, *recording);
      recording->flush();
    }
  }
  if (log) log->finish();
  if (recording) recording->finish();
  print_holes(stderr, incidents::joined(holes));
  return holes.empty() ? 0 : 1;
}

console::ObjectTable::Format format_of(const Options& options) {
  const std::string named =
      options.format.empty() ? absl::AsciiStrToLower(std::filesystem::path(options.log).extension().string())
                             : '.' + options.format;
  if (named == ".csv") return console::ObjectTable::Format::kCsv;
  if (named == ".geojson" || named == ".json") return console::ObjectTable::Format::kGeoJson;
  throw Error("give --out a name that ends in .geojson or .csv, or give --format");
}

int export_objects(const Options& options) {
  console::ExportPlan plan{.every = options.every, .format = format_of(options)};
  require_apart({options.file}, {options.log});
  require_writable(options.log);
  Archive archive(options.file, Archive::kRead);
  const Span kept = extent_of(archive, options);
  const Span asked = asked_of(kept, options.period);
  plan.span = {std::max(asked.from, kept.from), std::min(asked.to, kept.to)};
  if (!options.segment.empty() || !options.at.empty())
    plan.segment = segment_throughout(plan.span, archive.map_at(plan.span.from), archive, options);
  // An earlier export stays as it is until this one is whole.
  std::optional<LongText> whole;
  std::optional<OutputFile> stream;
  if (options.log == "-") {
    stream.emplace("-");
  } else {
    whole.emplace();
  }
  console::Exported exported = console::export_objects(
      archive, plan, [&](std::string_view text) { whole ? whole->add(text) : stream->write(text); });
  whole ? whole->write_whole(options.log) : stream->finish();
  fmt::print(stderr, "Exported {} for {}.\n", counted(exported.rows, "row"),
             counted(exported.moments, "moment"));
  for (const Span beyond : {Span{asked.from, kept.from}, Span{kept.to, asked.to}}) {
    if (beyond.from < beyond.to)
      std::ranges::move(archive.holes({}, beyond), std::back_inserter(exported.holes));
  }
  print_holes(stderr, incidents::joined(exported.holes));
  return exported.holes.empty() ? 0 : 1;
}

Action declare(CLI::App& app) {
  auto options = std::make_shared<Options>();
  app.require_subcommand(1);
  CLI::App* keeping = app.add_subcommand("keep", "Add a running cluster's scenes and reports, until Ctrl-C");
  add_directory(*keeping, options->directory);
  keeping
      ->add_option("--max-size", options->limits.bytes,
                   "Drop the oldest past this, such as 2TB (default: 100GiB)")
      ->transform(CLI::AsSizeValue(true));
  keeping
      ->add_option_function<double>(
          "--max-days", [options](double days) { options->limits.age = from_seconds(days * seconds(24h)); },
          "Drop what is older (default: 7)")
      ->check(CLI::Range(0.0, 3650.0));

  CLI::App* showing = app.add_subcommand(
      "show", "Print one segment's scenes, with the trust behind them; the status is 1 if there are holes");
  CLI::App* exporting = app.add_subcommand(
      "export", "Write each object once a moment, as GeoJSON or CSV; the status is 1 if there are holes");
  for (CLI::App* parser : {showing, exporting}) {
    CLI::App* where = parser->add_option_group("Where")->require_option(parser == showing ? 1 : 0, 1);
    where->add_option("--segment", options->segment, "A segment's name");
    where->add_option("--at", options->at, "A place on it: LAT,LON")->delimiter(',')->expected(2);
  }
  exporting->add_option("--out", options->log, "The file to write, or - for standard output")->required();
  exporting->add_option("--format", options->format, "If the file's name does not say")
      ->transform(CLI::IsMember({"geojson", "csv"}, CLI::ignore_case));
  add_seconds(*exporting, "--every", options->every, "Seconds between moments (default: 0.1)")
      ->check(CLI::Range(0.1, 86400.0));
  showing->add_option("--out", options->log, "Write the scenes to this log");
  showing->add_option("--reports", options->reports, "Write the reports from around it to this recording");
  showing->add_option("--city", options->city, "Write the map of that time to this file");

  CLI::App* listing = app.add_subcommand("holes", "Say which time it covers, and what it lacks");
  listing->add_flag("--json", options->as_json, "Print JSON");
  for (CLI::App* parser : {showing, exporting, listing}) add_period(*parser, options->period);
  for (CLI::App* parser : {keeping, showing, exporting, listing})
    parser->add_option("file", options->file, "The archive")->required();
  return [options, keeping, showing, exporting] {
    if (keeping->parsed()) return keep(*options);
    if (exporting->parsed()) return export_objects(*options);
    return showing->parsed() ? show(*options) : list_holes(*options);
  };
}

const Command kArchive{"archive", "Keep scenes and reports, look back at them, and export them", declare};

}  // namespace
}  // namespace harborline::cli
