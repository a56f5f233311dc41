#include "witnesses/silences.h"

#include "base/contains.h"

namespace harborline::witnesses {

void Silences::begin_round() {
  silent_.clear();
  awaited_.clear();
}

void Silences::call(VehicleId vehicle, const Witness& witness, Instant now) {
  const auto add = [&](Duration silence, Duration since) {
    silent_.push_back({vehicle, since, witness.member.place,
                       sight::kLookRangeM - witness.member.speed_mps * tracker::in_seconds(silence)});
  };
  if (witness.is_awaited) awaited_.push_back(vehicle);
  if (witness.lost_word(now) != LostWord::kNone) {
    add(witness.silence(now), Duration::max());
  } else if (const Duration silence = now - witness.answered;
             witness.has_voice && now > witness.say_until && silence <= kRememberedFor &&
             (witness.has_credit(now) || now <= witness.overdue)) {
    add(silence, silence);
  }
}

int Silences::silent_on(const tracker::Track& track, Vec2 place) const {
  return static_cast<int>(std::ranges::count_if(silent_, [&](const Silent& one) {
    return one.since >= (track.rounds - 1) * tracker::kShortestInterval &&
           norm(one.place - place) <= one.reach_m;
  }));
}

void Silences::end_round(Instant now) {
  await_those_that_stopped_together(now);
  for (const VehicleId vehicle : awaited_) {
    Witness& witness = *roll_.find(vehicle);
    // Any that are heard from now on will have come later.
    witness.is_succeeded |= now - roll_.voted > kRememberedFor;
    for (const auto& [comer, place] : roll_.comers) {
      if (norm(place - witness.member.place) > sight::kLookRangeM) continue;
      witness.successor = witness.successor.value_or(comer);
      witness.is_succeeded |= witness.successor != comer;
    }
  }
  roll_.comers.clear();
}

// Vehicles park one by one, so two near each other that stop sending together may have lost their radio.
void Silences::await_those_that_stopped_together(Instant now) {
  const auto due = [](const Witness* one) {
    return std::max(one->overdue, one->last_heard() + tracker::kShortestInterval + tracker::kVoteGrace);
  };
  // One that only the last leader has heard may have been as slow as any.
  const auto latest_due = [&](const Witness* one) {
    return due(one) + (one->voted == tracker::kLongAgo ? roll_.inherited_lag : 0s);
  };
  std::vector<Witness*> stopped;
  for (const Silent& one : silent_) {
    if (Witness* witness = roll_.find(one.vehicle); now > due(witness)) stopped.push_back(witness);
  }
  for (Witness* one : stopped) {
    const auto stopped_with_it = [&](const Witness* other) {
      return other != one &&
             std::max(one->last_heard(), other->last_heard()) <=
                 std::min(latest_due(one), latest_due(other)) &&
             norm(one->member.place - other->member.place) <= 2 * sight::kLookRangeM;
    };
    one->is_awaited = one->is_awaited || std::ranges::any_of(stopped, stopped_with_it);
  }
}

// A group is one witness. One that has been gone for long could be anywhere, and is looked for where it was.
int Silences::silenced_near(Vec2 place, float ago_s) const {
  const Instant now = roll_.latest;
  std::vector<GroupId> groups;
  return static_cast<int>(std::ranges::count_if(awaited_, [&](VehicleId vehicle) {
    const Witness* one = roll_.find(vehicle);
    if (one == nullptr || !one->is_awaited) return false;
    const Duration silence = now - one->last_heard();
    const Member& member = one->member;
    const float driven_m = silence > kRememberedFor ? 0 : member.speed_mps * tracker::in_seconds(silence);
    const std::optional<GroupId>& group = one->word.group;
    if ((one->stands_by_its_word(now) &&
         now - one->knew_until + tracker::kShortestInterval < from_seconds(ago_s)) ||
        norm(place - member.place) > std::max(member.range_m, sight::kLookRangeM) + driven_m ||
        (group && contains(groups, *group)))
      return false;
    if (group) groups.push_back(*group);
    return true;
  }));
}

bool Silences::has_lost_words_near(Vec2 place, float within_m) const {
  return std::ranges::any_of(silent_, [&](const Silent& one) {
    return one.since == Duration::max() && norm(one.place - place) <= one.reach_m + within_m;
  });
}

std::vector<Member> Silences::to_hand_on(const LastWords& words, Instant now) const {
  std::vector<Member> members;
  std::vector<VehicleId> vehicles = awaited_;
  std::ranges::transform(silent_, std::back_inserter(vehicles), &Silent::vehicle);
  std::ranges::sort(vehicles);
  vehicles.erase(std::unique(vehicles.begin(), vehicles.end()), vehicles.end());
  for (const VehicleId vehicle : vehicles) {
    const Witness* witness = roll_.find(vehicle);
    if (witness == nullptr || now <= witness->overdue) continue;
    Member& member = members.emplace_back(witness->member);
    member.silent = now - witness->last_heard();
    member.lost_word =
        std::max(member.lost_word, words.dissents(*witness) ? LostWord::kDissenting : LostWord::kAny);
    member.was_awaited = witness->is_awaited;
  }
  return members;
}

}  // namespace harborline::witnesses
