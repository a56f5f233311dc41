#include "convert/convert.h"

#include <sodium.h>

#include "admin/columns.h"
#include "base/counted.h"
#include "base/names.h"
#include "model/unbound.h"
#include "records/json_fields.h"
#include "records/report_reader.h"
#include "records/report_writer.h"
#include "v2x/omissions.h"

namespace harborline::convert {
namespace {

constexpr std::size_t kMostSendersNamed = 50;

struct Captured {
  WallTime arrives;
  Bytes message;
};

Captured parse_captured(std::string_view line) {
  const auto [arrives, hex] = records::pick(records::parse_json(line), {"arrives", "hex"});
  const std::string_view digits = hex.text();
  Captured captured{arrives.time(), Bytes(digits.size() / 2 + 1)};
  std::size_t size = 0;
  if (sodium_hex2bin(captured.message.data(), captured.message.size(), digits.data(), digits.size(), " :",
                     &size, nullptr) != 0)
    throw Error("\"hex\" must be pairs of hexadecimal digits");
  captured.message.resize(size);
  return captured;
}

// What one sender's messages lost or lacked.
struct Losses {
  std::size_t refused = 0;
  std::size_t objects = 0;
  std::string last_cause;
  v2x::Omissions omissions;
};

SenderFaults faults_of(const Losses& losses, const v2x::SenderTranslator& translator) {
  std::vector<std::string> lost;
  if (losses.refused > 0)
    lost.push_back(fmt::format("{} refused ({})", counted(losses.refused, "message"), losses.last_cause));
  if (const std::size_t lists = translator.incomplete_lists(); lists > 0)
    lost.push_back(counted(lists, "list") + " left out for want of a segment");
  if (losses.objects > 0) lost.push_back(counted(losses.objects, "object") + " beyond a report's limits");
  return {lost, losses.omissions.phrases(translator)};
}

// That objects were left out so far from the sender. A longer range in its own line would be held against it.
RecordedReport word_of_lack(const RecordedReport& cut_short, float within_m) {
  const Report& list = cut_short.report;
  return unbound_report(
      listener_id(static_cast<std::uint32_t>(vehicle_id(cut_short.vehicle))), cut_short.arrives,
      {.measured = list.measured, .position = list.position, .range_m = within_m, .is_cut_short = true});
}

void print_losses(std::span<const Sender> senders, std::span<const SenderFaults> faults) {
  std::size_t troubled = 0;
  for (std::size_t index = 0; index < senders.size(); ++index) {
    if (!faults[index].losses.empty() && troubled++ < kMostSendersNamed)
      fmt::print(stderr, "{}: {}\n", admin::printable(senders[index].identity.vehicle),
                 fmt::join(faults[index].losses, "; "));
  }
  if (troubled > kMostSendersNamed) fmt::print(stderr, "and {} more senders\n", troubled - kMostSendersNamed);
}

}  // namespace

CaptureSummary read_capture(std::span<const Sender> senders, records::LineReader& lines,
                            const std::function<void(const RecordedReport&)>& on_report) {
  v2x::Translator translator;
  for (const Sender& sender : senders) translator.add_sender(sender.outfit, sender.station_ids);
  records::BrokenLines broken;
  std::vector<Losses> losses(senders.size());
  std::size_t reports = 0;
  std::size_t repeats = 0;
  const auto pass_on = [&](v2x::Translation& result, WallTime arrives) {
    Losses& lost = losses[result.sender.value()];
    lost.objects += result.left_out;
    lost.omissions.note(result);
    RecordedReport recorded = senders[result.sender.value()].identity;
    recorded.arrives = arrives;
    recorded.report = std::move(result.report);
    on_report(recorded);
    ++reports;
    if (result.left_out > 0 && result.farthest_m > recorded.report.range_m)
      on_report(word_of_lack(recorded, result.farthest_m));
  };
  const auto pass_on_overdue = [&](WallTime now) {
    while (auto overdue = translator.take_overdue(now)) pass_on(overdue->first, overdue->second);
  };
  while (const auto line = lines.next()) {
    Captured captured;
    try {
      captured = parse_captured(line->text);
    } catch (const Error& fault) {
      broken.add(line->broken(fault.what()).what());
      continue;
    }
    pass_on_overdue(captured.arrives);
    v2x::Translation result = translator.translate(captured.message, captured.arrives);
    repeats += result.outcome == v2x::Translation::kRepeat ? 1 : 0;
    if (result.outcome == v2x::Translation::kRefused) broken.add(line->broken(result.cause).what());
    if (!result.sender) continue;
    if (result.outcome == v2x::Translation::kRefused) {
      ++losses[*result.sender].refused;
      losses[*result.sender].last_cause = std::move(result.cause);
    } else if (result.outcome == v2x::Translation::kReport) {
      pass_on(result, captured.arrives);
    }
  }
  pass_on_overdue(WallTime::max());
  CaptureSummary summary{reports, repeats, broken.count()};
  for (std::size_t index = 0; index < senders.size(); ++index)
    summary.senders.push_back(faults_of(losses[index], translator.sender(index)));
  return summary;
}

bool write_recording(std::span<const Sender> senders, const std::filesystem::path& capture,
                     const std::filesystem::path& out) {
  records::LineReader lines(capture);
  records::ReportWriter writer(out);
  const CaptureSummary summary =
      read_capture(senders, lines, [&](const RecordedReport& recorded) { writer.write(recorded); });
  writer.finish();
  print_losses(senders, summary.senders);
  fmt::print(stderr, "Wrote {}. Refused {}, and passed over {}.\n", counted(summary.reports, "report"),
             counted(summary.broken_lines, "line"), counted(summary.repeats, "repeat"));
  return summary.reports > 0;
}

bool write_capture(std::span<const Sender> senders, const std::filesystem::path& recording,
                   records::Arrivals arrivals, const std::filesystem::path& out) {
  absl::flat_hash_map<std::string, const Sender*> by_name;
  for (const Sender& sender : senders) by_name[composed(sender.identity.vehicle)] = &sender;
  records::ReportReader reader(recording, arrivals);
  OutputFile file(out);
  records::BrokenLines broken;
  std::size_t messages = 0;
  for (RecordedReport recorded; reader.next(recorded, broken);) {
    std::vector<Bytes> encoded;
    try {
      const auto found = by_name.find(composed(recorded.vehicle));
      if (found == by_name.end()) throw Error("\"{}\" is no sender", admin::printable(recorded.vehicle));
      encoded = v2x::messages_of(recorded.report, found->second->outfit, found->second->station_ids.front());
    } catch (const Error& fault) {
      broken.add(reader.line().broken(fault.what()).what());
    }
    for (const Bytes& message : encoded) {
      file.write(fmt::format("{{\"arrives\":{:.6f},\"hex\":\"{:02x}\"}}\n", unix_seconds(recorded.arrives),
                             fmt::join(message, "")));
    }
    messages += encoded.size();
  }
  file.finish();
  fmt::print(stderr, "Wrote {}. Refused {}.\n", counted(messages, "message"),
             counted(broken.count(), "line"));
  return messages > 0;
}

}  // namespace harborline::convert
