#include "v2x/translator.h"

#include "base/contains.h"
#include "base/error.h"
#include "model/family.h"
#include "v2x/bits.h"
#include "v2x/cpm_detection.h"
#include "v2x/orange.h"
#include "v2x/places.h"
#include "v2x/sdsm_report.h"

namespace harborline::v2x {
namespace {

// Several roadside units may pass one message on. This covers 3 s, after which a copy is refused as late.
constexpr std::size_t kRememberedReports = 32;

// Of segments that wait, in UPER. They take far more once decoded, and anyone can make up a stranger.
constexpr std::size_t kMostWaitingBytes = 128 << 10;
constexpr std::size_t kMostWaitingBytesOfAStranger = 8 << 10;
constexpr std::size_t kJsonBytesForOne = 16;
// For fields that are not in the schema. It is a prime, so that no sender's own cycle hides a container.
constexpr std::size_t kJsonSampledEvery = 53;
// Sensors and regions for each of eight parts, which is as many as can be numbered. Each new part searches
// them all again.
constexpr std::size_t kMostHeads = 16;

// A sender of CPMs sends one, and any sender tells of itself, at least once a second. Longer leaves one whose
// lists have stopped out of the scene for longer.
constexpr Duration kStandsFor = 1100ms;

std::optional<cpm::Payload> decode_as(Format format, ByteView bytes, std::string& first_fault) try {
  return cpm::decode(bytes, dictionary_of(format)).payload;
} catch (const Error& fault) {
  if (first_fault.empty()) first_fault = fault.what();
  return std::nullopt;
}

// A stranger answers for no miss, and its shapes could take a long time to search.
void drop_shapes(cpm::Payload& payload) {
  std::erase_if(payload.containers,
                [](const cpm::Container& one) { return std::holds_alternative<cpm::Regions>(one.content); });
  for (cpm::Container& container : payload.containers) {
    if (auto* sensors = std::get_if<cpm::Sensors>(&container.content)) {
      for (cpm::Sensor& sensor : *sensors) sensor.shape.reset();
    }
  }
}

// A stranger for whom there is no room is forgotten before its list is joined.
void locate(const cpm::Payload& segment, Translation& result) {
  result.report.position = place_at(segment.management.position.lat, segment.management.position.lon);
  for (const cpm::Container& container : segment.containers) {
    if (const auto* objects = std::get_if<cpm::Objects>(&container.content)) {
      for (const cpm::Object& object : objects->listed)
        result.farthest_m = std::max(result.farthest_m, norm(detection_of(object).offset));
    }
  }
}

template <class Content>
bool has(const cpm::Payload& payload) {
  return std::ranges::any_of(payload.containers, [](const cpm::Container& container) {
    return std::holds_alternative<Content>(container.content);
  });
}

template <class Content>
bool are_equal(const cpm::Container& one, const cpm::Container& other) {
  const auto* first = std::get_if<Content>(&one.content);
  const auto* second = std::get_if<Content>(&other.content);
  return first != nullptr && second != nullptr && *first == *second;
}

// The containers that describe ground, once each. A part may repeat the last one's, or add its own.
cpm::Containers latest_heads(cpm::Containers all) {
  cpm::Containers heads;
  for (cpm::Container& one : all) {
    if (!std::holds_alternative<cpm::Sensors>(one.content) &&
        !std::holds_alternative<cpm::Regions>(one.content))
      continue;
    std::erase_if(heads, [&](const cpm::Container& kept) {
      return are_equal<cpm::Sensors>(kept, one) || are_equal<cpm::Regions>(kept, one);
    });
    if (heads.size() == kMostHeads) heads.erase(heads.begin());
    heads.push_back(std::move(one));
  }
  return heads;
}

// Regions hold for one list alone, so they make a part of it though it has no objects. Sensors are
// remembered.
bool adds_regions(const cpm::Payload& part, const cpm::Containers& heads) {
  return heads.size() < kMostHeads && std::ranges::any_of(part.containers, [&](const cpm::Container& one) {
           return std::holds_alternative<cpm::Regions>(one.content) &&
                  std::ranges::none_of(
                      heads, [&](const cpm::Container& kept) { return are_equal<cpm::Regions>(kept, one); });
         });
}

// Nodes cast a list's sector and shadows from one position, so a unit that looks from several answers only
// for its enrolled range. With no field either it would be excused from that too. A vehicle has one place,
// and can't shed its sector by giving two.
void allow_for_several_poles(const Outfit& outfit, Report& list) {
  if (outfit.station != Station::kRoadside) return;
  const float fov_deg = std::max(list.fov_deg, 1.0F);
  deny_nothing(list);
  list.fov_deg = fov_deg;
}

// A roadside unit that wraps a message anew gives its own fix.
StatedMotion motion_in(const geonet::Fix& fix, const Report& report) {
  // An antenna is on its vehicle, and a fix may be a few tenths of a second old.
  constexpr float kLagS = 0.3F;
  const float reach_m =
      size_or_typical(report.size, ObjectClass::kCar).length + kLagS * std::abs(fix.speed_mps.value_or(0));
  if (!(norm(step_between(fix.position, report.position)) <= reach_m)) return {};
  return {std::abs(fix.speed_mps.value_or(0)) <= kMaxSpeedMps ? fix.speed_mps : std::nullopt,
          fix.heading_deg};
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

void give_a_length(Report& report) {
  report.size = size_or_typical(report.size, report.kind != ObjectClass::kUnknown || report.size.length > 0
                                                 ? apparent_class(report.kind, report.size.length)
                                                 : ObjectClass::kCar);
}

SenderTranslator::SenderTranslator(const std::optional<Outfit>& outfit)
    : outfit_(outfit.value_or(Outfit{})),
      enrolled_size_(outfit_.size),
      is_enrolled_(outfit),
      segments_(outfit ? kMostWaitingBytes : kMostWaitingBytesOfAStranger) {}

Translation SenderTranslator::translate(const Envelope& envelope, WallTime arrives, IsTimely is_timely) {
  Translation result{.sender = envelope.sender};
  has_unchecked_signature_ = envelope.has_unchecked_signature;
  result.is_list = !is_awareness(envelope.syntax);
  for (const Format guess : {Format::kCpm241, Format::kSdsm, Format::kOrange}) {
    if (!is_enrolled_ && result.is_list && !is_syntax_of(outfit_.format, envelope.syntax))
      outfit_.format = guess;
  }
  try {
    if (is_enrolled_ && !is_syntax_of(outfit_.format, envelope.syntax)) {
      if (envelope.doubt.empty()) result.flaw = Translation::kWrongFormat;
      throw Error("it is enrolled as {}, and the message is of another format", name_of(outfit_.format));
    }
    if (!result.is_list) {
      translate_awareness(envelope, arrives, is_timely, result);
    } else if (outfit_.format == Format::kSdsm) {
      translate_sdsm(envelope, arrives, is_timely, result);
    } else {
      translate_cpm(envelope, arrives, is_timely, result);
    }
  } catch (const Error& fault) {
    result.outcome = Translation::kRefused;
    result.cause = fault.what();
    if (result.flaw != Translation::kMalformed || envelope.doubt.empty()) return result;
    const bool may_be_bare = is_enrolled_ && outfit_.format == Format::kSdsm;
    result.cause =
        may_be_bare ? fmt::format("{}; as a bare SDSM, {}", envelope.doubt, result.cause) : envelope.doubt;
  }
  return result;
}

// While its lists come, a report with no objects between them would only hide their gaps from the judge. Nor
// may the date of such a message then get its sender's clock distrusted.
void SenderTranslator::translate_awareness(const Envelope& envelope, WallTime arrives, IsTimely is_timely,
                                           Translation& result) {
  const awareness::Message message = awareness::decode(envelope.message);
  result.flaw = Translation::kUnusable;
  AwarenessReader reader = awareness_;
  std::optional<Report> report = reader.report_of(message, enrolled_size_, arrives);
  result.outcome = Translation::kOtherService;
  if (!report || (is_enrolled_ && outfit_.station == Station::kRoadside)) return;
  // One that has been overtaken has nothing to add.
  result.outcome = Translation::kRepeat;
  if (self_ && report->measured <= self_->measured && self_->measured - report->measured < kStandsFor) return;
  const bool is_merged = list_came_ && std::chrono::abs(arrives - *list_came_) < kStandsFor;
  result.outcome = is_merged ? Translation::kMerged : Translation::kUntimely;
  if (is_merged ? std::chrono::abs(arrives - report->measured) > kStandsFor : !is_timely(report->measured))
    return;
  awareness_ = reader;
  self_ = report;
  outfit_.size = report->size;
  if (is_merged) return;
  stood_in_ = report->measured;
  if (!is_enrolled_) give_a_length(*report);
  result.outcome = Translation::kReport;
  result.report = std::move(*report);
}

cpm::Payload SenderTranslator::decode_cpm(const Envelope& envelope, Translation& result) {
  const ByteView bytes = envelope.message;
  if (envelope.syntax == Syntax::kJson) {
    const std::string_view text(reinterpret_cast<const char*>(bytes.data()), bytes.size());
    if (is_enrolled_ && json_messages_++ % kJsonSampledEvery == 0)
      orange::note_unknown(text, unknown_fields_);
    return orange::decode(text).payload;
  }
  std::string fault;
  if (auto payload = decode_as(outfit_.format, bytes, fault)) return std::move(*payload);
  const Format other = outfit_.format == Format::kCpm211 ? Format::kCpm241 : Format::kCpm211;
  auto payload = decode_as(other, bytes, fault);
  if (!payload) throw Error("{}", fault);
  result.flaw = Translation::kWrongFormat;
  if (is_enrolled_)
    throw Error("it is enrolled as {}, and the message is {}", name_of(outfit_.format), name_of(other));
  outfit_.format = other;
  return std::move(*payload);
}

std::optional<Translation> SenderTranslator::end_wait(WallTime part_came) {
  auto list = parts_.end_wait(part_came);
  if (!list) return std::nullopt;
  Translation result;
  finish(std::move(*list), result);
  return result;
}

// The shapes of all its parts may be more than can be searched. Its objects must show all the same.
Report SenderTranslator::read_cpm(const cpm::Payload& payload, std::size_t inherited,
                                  const Envelope& envelope) {
  const auto read = [&](const cpm::Payload& part) {
    return cpms_.report_of(part, outfit_, [&](Report& report) { add_motion(envelope, report); });
  };
  try {
    return read(payload);
  } catch (const Error&) {
    if (inherited == 0) throw;
  }
  cpm::Payload own = payload;
  own.containers.erase(own.containers.begin(),
                       own.containers.begin() + static_cast<std::ptrdiff_t>(inherited));
  Report report = read(own);
  deny_nothing(report);
  return report;
}

void SenderTranslator::translate_cpm(const Envelope& envelope, WallTime arrives, IsTimely is_timely,
                                     Translation& result) {
  cpm::Payload payload = decode_cpm(envelope, result);
  result.flaw = Translation::kUnusable;
  const bool may_continue = !payload.management.segment && time_of(payload) == parts_.date();
  if (!may_continue && !admits(time_of(payload), is_timely, result)) return;
  if (!is_enrolled_) drop_shapes(payload);
  if (!is_enrolled_ && payload.management.segment) locate(payload, result);
  const std::size_t bytes =
      envelope.message.size() / (envelope.syntax == Syntax::kJson ? kJsonBytesForOne : 1);
  const std::size_t too_long = segments_.too_long();
  auto whole = segments_.join(std::move(payload), bytes);
  result.is_too_long = segments_.too_long() > too_long;
  if (!whole) return;
  if (!is_enrolled_) outfit_.station = has<cpm::FromVehicle>(*whole) ? Station::kVehicle : Station::kRoadside;
  knows_sensors_ |= has<cpm::Sensors>(*whole);
  const bool adds_ground = may_continue && adds_regions(*whole, heads_);
  if (may_continue) whole->containers.insert(whole->containers.begin(), heads_.begin(), heads_.end());
  Report report = read_cpm(*whole, may_continue ? heads_.size() : 0, envelope);
  if (may_continue) {
    if (adds_ground || parts_.is_continued_by(report, arrives)) std::erase(passed_on_, report.measured);
    if (!admits(report.measured, is_timely, result)) return;
  }
  note_passed_on(report.measured, arrives);
  note_pole(report, segments_.was_scattered() || parts_.is_scattered_with(report));
  const bool joins = parts_.join(report, arrives, has<cpm::Regions>(*whole));
  if (time_of(*whole) == parts_.date()) heads_ = latest_heads(std::move(whole->containers));
  if (joins) finish(std::move(report), result);
}

void SenderTranslator::translate_sdsm(const Envelope& envelope, WallTime arrives, IsTimely is_timely,
                                      Translation& result) {
  const sdsm::Message message = sdsm::decode(
      envelope.message, envelope.syntax == Syntax::kBareSdsm ? sdsm::Framing::kBare : sdsm::Framing::kFramed);
  result.flaw = Translation::kUnusable;
  if (!is_enrolled_)
    outfit_.station =
        message.equipment.value == sdsm::Message::kRoadside ? Station::kRoadside : Station::kVehicle;
  Report report = report_of(message, outfit_, arrives);
  if (parts_.is_continued_by(report, arrives)) std::erase(passed_on_, report.measured);
  if (!admits(report.measured, is_timely, result)) return;
  note_passed_on(report.measured, arrives);
  add_motion(envelope, report);
  note_pole(report, parts_.is_scattered_with(report));
  if (parts_.join(report, arrives)) finish(std::move(report), result);
}

bool SenderTranslator::admits(WallTime date, IsTimely is_timely, Translation& result) const {
  result.outcome = contains(passed_on_, date) ? Translation::kRepeat
                   : is_timely(date)          ? Translation::kSegment
                                              : Translation::kUntimely;
  return result.outcome == Translation::kSegment;
}

void SenderTranslator::note_passed_on(WallTime date, WallTime arrives) {
  list_came_ = arrives;
  if (passed_on_.size() == kRememberedReports) passed_on_.pop_front();
  passed_on_.push_back(date);
}

void SenderTranslator::add_motion(const Envelope& envelope, Report& report) {
  if (outfit_.station != Station::kVehicle) return;
  const bool has_told = self_ && std::chrono::abs(report.measured - self_->measured) < kStandsFor;
  motion_.complete(report, envelope.fix ? motion_in(*envelope.fix, report)
                           : has_told   ? StatedMotion{self_->speed(), self_->heading()}
                                        : StatedMotion{});
}

// A stranger has no weight to lose, and may be two that share an id.
void SenderTranslator::note_pole(Report& part, bool is_scattered) {
  if (is_scattered) allow_for_several_poles(outfit_, part);
  if (is_enrolled_ && outfit_.station == Station::kRoadside) poles_.note(part, is_scattered);
}

void SenderTranslator::finish(Report report, Translation& result) {
  if (poles_.bring_together(report)) {
    const float fov_deg = report.fov_deg;  // It alone says whether the enrolled range is excused.
    deny_nothing(report);
    report.fov_deg = fov_deg;
  }
  motion_.allow_for_a_turn(report);
  if (is_enrolled_) long_objects_.allow_for(outfit_.format, report);
  if (self_) report.kind = self_->kind;
  if (!is_enrolled_) report.size = outfit_.station == Station::kVehicle ? outfit_.size : Size{};
  if (outfit_.station == Station::kVehicle && !is_enrolled_) give_a_length(report);
  // Its own reports have filled the gap that lost lists would leave. A node takes one report of each date.
  report.follows_loss |= std::exchange(has_listed_, true) && stood_in_;
  if (std::exchange(stood_in_, std::nullopt) == report.measured) report.measured += 1ms;
  for (const Detection& object : report.objects)
    result.farthest_m = std::max(result.farthest_m, norm(object.offset) + object.size.length / 2);
  result.outcome = Translation::kReport;
  result.left_out = fit_to_limits(report.objects);
  report.is_cut_short = result.left_out > 0;
  result.report = std::move(report);
}

void Translator::add_sender(const Outfit& outfit, std::span<const std::uint32_t> station_ids) {
  for (const std::uint32_t id : station_ids)
    invariant(by_id_.try_emplace(id, senders_.size()).first->second == senders_.size(),
              "an id has one sender");
  senders_.emplace_back(outfit);
}

Translation Translator::translate(ByteView message, WallTime arrives) {
  const Envelope envelope =
      open_envelope(message, [&](const Envelope& reading) -> std::optional<KnownSender> {
        const auto found = by_id_.find(reading.station_id);
        if (found == by_id_.end()) return std::nullopt;
        return KnownSender{found->second, senders_[found->second].outfit().format};
      });
  if (const auto index = envelope.sender) {
    Translation result = senders_[*index].translate(envelope, arrives, [](WallTime) { return true; });
    if (senders_[*index].is_waiting()) waits_.emplace_back(arrives + Parts::kLongestWait, *index);
    return result;
  }
  if (envelope.syntax == Syntax::kOtherService) return {Translation::kOtherService};
  return {.cause = envelope.doubt.empty()
                       ? fmt::format("no sender has the station id {}", envelope.station_id)
                       : envelope.doubt};
}

std::optional<std::pair<Translation, WallTime>> Translator::take_overdue(WallTime now) {
  while (!waits_.empty() && waits_.front().first <= now) {
    const auto [due, index] = waits_.front();
    waits_.pop_front();
    if (auto result = senders_[index].end_wait(due - Parts::kLongestWait)) {
      result->sender = index;
      return std::pair(std::move(*result), due);
    }
  }
  return std::nullopt;
}

std::vector<Bytes> messages_of(const Report& report, const Outfit& outfit, std::uint32_t station_id) {
  std::vector<Bytes> messages;
  if (outfit.format == Format::kOrange) refuse("Orange's JSON is read, and not written");
  if (is_awareness(outfit.format)) {
    messages.push_back(awareness::encode(awareness_of(report, outfit.format, station_id)));
  } else if (outfit.format != Format::kSdsm) {
    for (const cpm::Message& message : cpms_of(report, outfit, station_id))
      messages.push_back(cpm::encode(message, dictionary_of(outfit.format)));
  } else if (const auto message = sdsm_of(report, outfit, station_id)) {
    messages.push_back(sdsm::encode(*message));
  }
  return messages;
}

}  // namespace harborline::v2x
