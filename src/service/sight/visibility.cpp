#include "sight/visibility.h"

#include "base/codec.h"

namespace harborline::sight {
namespace {

constexpr std::uint64_t kTellRounds = 5;  // More makes views shorter, and neighbours later to notice a fog.

// A voice as it travels, with ranges in metres. A later release may add to its end.
struct Word {
  MakeId make{};
  std::array<Poll::Answer, kLapseKinds> answers{};
  std::uint8_t claimed_m = 0, people_m = 0, shown_people_m = 0, troubled_rounds = 0;
  bool on_trial = false;

  void fields(auto& io) { io(make, answers, claimed_m, people_m, shown_people_m, troubled_rounds, on_trial); }
};

// It follows a word only if it has something to say.
struct Postscript {
  std::optional<std::array<std::int8_t, Weather::kPoints>> dazzle;
  std::optional<VehicleId> lacks_only;

  void fields(auto& io) { io(dazzle, lacks_only); }
};
constexpr float kToldDazzle = 0.25F;    // Of a say for a low sun, on any point. Less makes more views longer.
constexpr float kToldSighting = 0.05F;  // The same against one, which is told only beside a say for one.
constexpr float kDazzleSteps = 100;

}  // namespace

Visibility::Seat& Visibility::seat_of(GroupId group) {
  const auto [entry, is_new] = seats_.try_emplace(group);
  Seat& seat = entry->second;
  if (!is_new) return seat;
  seat.number = std::ranges::find(voices_, false, &Voice::seated) - voices_.begin();
  voices_.resize(std::max(voices_.size(), seat.number + 1));
  voices_[seat.number] = {.group = group, .seated = true};
  for (Poll& poll : polls_) poll.resize((voices_.size() + Poll::kLanes - 1) / Poll::kLanes * Poll::kLanes);
  return seat;
}

const Voice* Visibility::recall(GroupId group, Lesson& lesson) const {
  const auto seat = seats_.find(group);
  if (seat == seats_.end()) {
    lesson = {.group = group, .voice = {.group = group, .seated = true}};
    return nullptr;
  }
  const Voice& voice = voices_[seat->second.number];
  lesson.group = group;
  lesson.outlook = seat->second.outlook;
  lesson.voice = voice;
  lesson.answers.reset();
  lesson.sun.reset();
  return &voice;
}

void Visibility::learn(const Lesson& lesson) {
  word_.clear();
  Seat& seat = seat_of(lesson.group);
  seat.outlook = lesson.outlook;
  voices_[seat.number] = lesson.voice;
  if (lesson.sun) weather_.hear(lesson.sun->first, lesson.sun->second);
  if (!lesson.answers) return;
  for (std::size_t kind = 0; kind < polls_.size(); ++kind)
    polls_[kind].set(seat.number, (*lesson.answers)[kind]);
  if (round_ < seat.told_until) return;
  seat.told_until = round_ + kTellRounds;
  tell(lesson.voice, *lesson.answers);
}

void Visibility::tell(const Voice& voice, const std::array<Poll::Answer, kLapseKinds>& answers) {
  const auto byte = [](float value) {
    return static_cast<std::uint8_t>(std::clamp(std::ceil(value), 0.0F, 255.0F));
  };
  Word word{.make = voice.make,
            .answers = answers,
            .claimed_m = byte(voice.claimed_m),
            .people_m = byte(voice.people_m),
            .shown_people_m = byte(voice.shown_people_m),
            .troubled_rounds = static_cast<std::uint8_t>(std::max(voice.lacks_any.until, round_) - round_),
            .on_trial = voice.on_trial};
  Writer writer(word_);
  writer(word);
  Postscript more{.lacks_only = word.troubled_rounds > 0 ? voice.lacks_only : std::nullopt};
  if (std::ranges::max(voice.signs.dazzle) >= kToldDazzle ||
      (weather_.most_dazzle() >= kToldDazzle && std::ranges::min(voice.signs.dazzle) <= -kToldSighting)) {
    std::ranges::transform(voice.signs.dazzle, more.dazzle.emplace().begin(),
                           [](float say) { return static_cast<std::int8_t>(say * kDazzleSteps); });
  }
  if (more.dazzle || more.lacks_only) writer(more);
}

void Visibility::hear(GroupId group, Vec2 place, ByteView packed) {
  Word word;
  Reader reader(packed);
  reader(word);
  Postscript more;
  if (!reader.rest().empty()) reader(more);
  if (!reader.ok()) return;
  Seat& seat = seat_of(group);
  seat.outlook.polled_until = std::max(seat.outlook.polled_until, round_);
  Voice& voice = voices_[seat.number];
  voice.place = place;
  voice.make = word.make;
  voice.heard_until = round_ + kVoiceRounds;
  voice.spoke_before = round_ + 1;
  voice.claimed_m = word.claimed_m;
  voice.people_m = word.people_m;
  voice.shown_people_m = word.shown_people_m;
  voice.lacks_any.until = round_ + word.troubled_rounds;
  voice.on_trial = word.on_trial;
  voice.foreign = true;
  voice.lacks_only = more.lacks_only;
  for (std::size_t point = 0; point < Weather::kPoints; ++point)
    voice.signs.dazzle[point] = more.dazzle ? static_cast<float>((*more.dazzle)[point]) / kDazzleSteps : 0;
  for (std::size_t kind = 0; kind < polls_.size(); ++kind) polls_[kind].set(seat.number, word.answers[kind]);
}

void Visibility::hear(const Visibility& other) {
  round_ = std::max(round_, other.round_);
  weather_.hear(other.weather_.sun(), 0);
  for (const auto& [group, theirs] : other.seats_) {
    const Voice& voice = other.voices_[theirs.number];
    Seat& seat = seat_of(group);
    if (voice.spoke_before <= voices_[seat.number].spoke_before) continue;
    voices_[seat.number] = voice;
    seat.outlook.polled_until = std::max(seat.outlook.polled_until, voice.spoke_before - 1);
    seat.outlook.glare = theirs.outlook.glare;
    for (std::size_t kind = 0; kind < polls_.size(); ++kind)
      polls_[kind].set(seat.number, other.polls_[kind].answer_of(theirs.number));
  }
}

void Visibility::end_round() {
  if (round_ % kPollRounds == 0) {
    for (const Voice& voice : voices_) {
      if (round_ >= voice.heard_until || voice.on_trial) continue;
      if (voice.foreign) {
        weather_.count_sides(voice.signs, voice.make);
      } else {
        weather_.count(voice.group, voice.signs, voice.make);
      }
    }
    weather_.end_count(kPollRounds * kReportS);
  }
  if (++round_ % kVoiceRounds != 0) return;
  absl::erase_if(seats_, [&](const auto& entry) {
    const bool gone = entry.second.outlook.polled_until + kVoiceRounds < round_;
    if (gone) voices_[entry.second.number] = {};
    return gone;
  });
}

}  // namespace harborline::sight
