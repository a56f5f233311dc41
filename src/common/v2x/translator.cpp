#include "v2x/translator.h"

#include "base/contains.h"
#include "base/error.h"
#include "v2x/bits.h"
#include "v2x/orange.h"
#include "v2x/sdsm_report.h"

namespace harborline::v2x {
namespace {

// Several roadside units may pass one message on. This covers 3 s, after which a copy is refused as late.
constexpr std::size_t kRememberedReports = 32;

bool is_json(std::string_view text) {
  const std::size_t first = text.find_first_not_of(" \t\r\n");
  return first != std::string_view::npos && text[first] == '{';
}

cpm::Message decode_cpm(ByteView message, Format format) {
  try {
    return cpm::decode(message, dictionary_of(format));
  } catch (const Error& fault) {
    const Format other = format == Format::kCpm211 ? Format::kCpm241 : Format::kCpm211;
    try {
      cpm::decode(message, dictionary_of(other));
    } catch (const Error&) {
      refuse(fault.what());
    }
    throw Error("it is enrolled as {}, and the message is {}", name_of(format), name_of(other));
  }
}

// The formats allow more than a report does, and one such object must not cost the sender its whole list.
std::size_t fit_to_limits(std::vector<Detection>& objects) {
  const std::size_t given = objects.size();
  std::erase_if(objects, [](const Detection& object) {
    return std::max(std::abs(object.offset.x), std::abs(object.offset.y)) > kMaxOffsetM;
  });
  if (objects.size() > kMaxDetections) {
    std::ranges::stable_sort(objects, {},
                             [](const Detection& object) { return norm_squared(object.offset); });
    objects.resize(kMaxDetections);
  }
  for (Detection& object : objects) {
    if (object.velocity && norm(*object.velocity) > kMaxSpeedMps) object.velocity.reset();
    for (float* side : {&object.size.length, &object.size.width, &object.size.height})
      *side = std::min(*side, kMaxDimensionM);
  }
  return given - objects.size();
}

}  // namespace

void Translator::add_sender(const Outfit& outfit, std::span<const std::uint32_t> station_ids) {
  for (const std::uint32_t id : station_ids)
    invariant(by_id_.try_emplace(id, senders_.size()).first->second == senders_.size(),
              "an id has one sender");
  senders_.push_back({outfit});
}

Translation Translator::translate(ByteView message, WallTime arrives) {
  Translation result;
  try {
    translate_bytes(message, arrives, result);
  } catch (const Error& fault) {
    result.outcome = Translation::kRefused;
    result.cause = fault.what();
  }
  return result;
}

Translator::Sender& Translator::identify(std::uint32_t station_id, std::initializer_list<Format> formats,
                                         Translation& result) {
  const auto found = by_id_.find(station_id);
  if (found == by_id_.end()) throw Error("no sender has the station id {}", station_id);
  result.sender = found->second;
  Sender& sender = senders_[found->second];
  if (!contains(formats, sender.outfit.format))
    throw Error("it is enrolled as {}, and the message is of another format", name_of(sender.outfit.format));
  return sender;
}

void Translator::translate_bytes(ByteView message, WallTime arrives, Translation& result) {
  if (message.size() > kMaxMessageBytes) refuse("it is over 256 KiB");
  const auto read_sdsm = [&](std::uint32_t source, sdsm::Framing framing) {
    Sender& sender = identify(source, {Format::kSdsm}, result);
    finish(report_of(sdsm::decode(message, framing), sender.outfit, arrives), sender, result);
  };
  // Nothing marks a bare SDSM, and its first byte may be any other format's. Only its sender's id tells.
  const auto bare = sdsm::source_of(message, sdsm::Framing::kBare);
  const auto bare_sender = bare ? by_id_.find(*bare) : by_id_.end();
  const auto station = cpm::station_of(message);
  const auto source = sdsm::source_of(message, sdsm::Framing::kFramed);
  const std::string_view text(reinterpret_cast<const char*>(message.data()), message.size());
  if (bare && bare_sender != by_id_.end() && senders_[bare_sender->second].outfit.format == Format::kSdsm &&
      !(station && by_id_.contains(*station)) && !(source && by_id_.contains(*source))) {
    read_sdsm(*bare, sdsm::Framing::kBare);
  } else if (station) {
    Sender& sender = identify(*station, {Format::kCpm211, Format::kCpm241}, result);
    translate_cpm(decode_cpm(message, sender.outfit.format).payload, sender, result);
  } else if (source) {
    read_sdsm(*source, sdsm::Framing::kFramed);
  } else if (is_json(text)) {
    cpm::Message decoded = orange::decode(text);
    translate_cpm(std::move(decoded.payload), identify(decoded.station, {Format::kOrange}, result), result);
  } else {
    refuse("it is no CPM, SDSM or JSON");
  }
}

void Translator::translate_cpm(cpm::Payload payload, Sender& sender, Translation& result) {
  result.outcome =
      contains(sender.passed_on, time_of(payload)) ? Translation::kRepeat : Translation::kSegment;
  if (result.outcome == Translation::kRepeat) return;
  if (const auto whole = sender.segments.join(std::move(payload)))
    finish(sender.cpms.report_of(*whole, sender.outfit), sender, result);
}

void Translator::finish(Report report, Sender& sender, Translation& result) {
  result.outcome = contains(sender.passed_on, report.measured) ? Translation::kRepeat : Translation::kReport;
  if (result.outcome == Translation::kRepeat) return;
  if (sender.passed_on.size() == kRememberedReports) sender.passed_on.pop_front();
  sender.passed_on.push_back(report.measured);
  if (sender.outfit.station == Station::kVehicle) sender.motion.complete(report);
  result.left_out = fit_to_limits(report.objects);
  result.report = std::move(report);
}

std::vector<Bytes> messages_of(const Report& report, const Outfit& outfit, std::uint32_t station_id) {
  std::vector<Bytes> messages;
  if (outfit.format == Format::kOrange) refuse("Orange's JSON is read, and not written");
  if (outfit.format != Format::kSdsm) {
    for (const cpm::Message& message : cpms_of(report, outfit, station_id))
      messages.push_back(cpm::encode(message, dictionary_of(outfit.format)));
  } else if (const auto message = sdsm_of(report, outfit, station_id)) {
    messages.push_back(sdsm::encode(*message));
  }
  return messages;
}

}  // namespace harborline::v2x
