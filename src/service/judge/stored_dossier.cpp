#include "judge/stored_dossier.h"

#include <bit>
#include <span>
#include <utility>

#include "base/codec.h"
#include "base/contains.h"
#include "base/vectorised.h"
#include "judge/dossier.h"
#include "judge/dossier.pb.h"
#include "record/rows.h"
#include "schema/message.h"
#include "schema/unknown_fields.h"

namespace harborline::judge {
namespace {

constexpr std::array<std::uint8_t, 2> kMagic{0x80, 0x00};

// A byte holds a float's exponent and three bits more, from 2^-20 to 2^11, to within 6%.
constexpr int kLeastCode = (127 - 20) << 3;

char pack(float value) {
  const int code =
      static_cast<int>((std::bit_cast<std::uint32_t>(std::max(value, 0.0F)) + (1U << 19)) >> 20) - kLeastCode;
  return static_cast<char>(std::clamp(code, 0, 255));
}

float unpack(char byte) {
  const auto code = static_cast<std::uint8_t>(byte);
  return code == 0 ? 0 : std::bit_cast<float>(static_cast<std::uint32_t>(code + kLeastCode) << 20);
}

// Every round writes what has changed, and steps that are finer than the noise only add bits to that.
constexpr float kStepsPerM = 32;
constexpr float kPairStepsPerM = 8;
constexpr float kStepsPerMps = 4;
constexpr std::array<float, 4> kAlignmentSteps{64, 64, 4096, 1024};

constexpr float steps_of(std::size_t cue) {
  if (cue == kDistanceM || cue == kFirstDistanceM) return 10;
  return cue == kPassingMps || cue == kLeastPassingMps ? 20 : 200;
}

// Each is rounded the way that loses no evidence. The allowance keeps a stored number as it is.
enum class Rounding : std::int8_t { kDown = -1, kNearest, kUp };
constexpr double kRoundingReach = 0.48;
constexpr std::array<std::pair<float Pair::*, Rounding>, 7> kPairNumbers{
    {{&Pair::agreed_s, Rounding::kDown},
     {&Pair::length_s, Rounding::kUp},
     {&Pair::limit_s, Rounding::kDown},
     {&Pair::quiet_s, Rounding::kNearest},
     {&Pair::kept, Rounding::kUp},
     {&Pair::strength, Rounding::kUp},
     {&Pair::piece, Rounding::kUp}}};

constexpr int kLayoutBits = 1 << 12 | 1 << 14 | 1 << 17;
// Two more numbers follow, which only a fault leaves above zero.
constexpr int kHasProvisional = 1 << 13;
constexpr int kHasPeak = 1 << 16;
constexpr std::pair<bool Pair::*, int> kPairBits[]{
    {&Pair::sudden, 9},    {&Pair::flooded, 10}, {&Pair::interrupted, 11},        {&Pair::relisted, 15},
    {&Pair::orphaned, 18}, {&Pair::flashes, 19}, {&Pair::came_back_elsewhere, 20}};

// A run that has ended has none.
std::size_t cues_of(const Pair& pair) {
  return pair.length_s == 0 ? 0 : pair.lie == Lie::kHidden ? kCueCount : 1;
}

using Column = google::protobuf::RepeatedField<std::int32_t>;

std::int32_t in_steps(float value, float steps, Rounding rounding = Rounding::kNearest) {
  const double scaled = double{value} * steps + kRoundingReach * static_cast<int>(rounding);
  return static_cast<std::int32_t>(std::floor(std::clamp(scaled, -1e9, 1e9) + 0.5));
}

float shortened(float value, Rounding rounding = Rounding::kNearest) {
  constexpr std::uint32_t kDropped = (1 << kShortFloatZeros) - 1;
  const std::uint32_t added = kDropped * (1 + static_cast<int>(rounding)) / 2;
  return std::bit_cast<float>((std::bit_cast<std::uint32_t>(value) + added) & ~kDropped);
}

Vec2 position_in(const pb::Dossier& in) {
  if (in.position_size() != 2) return {};
  return Vec2{static_cast<float>(in.position(0)), static_cast<float>(in.position(1))} * (1 / kStepsPerM);
}

HARBORLINE_VECTORISED void write(const Pair& pair, Vec2 vehicle, Column& out) {
  const auto put = [&](auto... number) { out.Add(in_steps(number...)); };
  const bool has_provisional = pair.provisional_s > 0 || pair.adrift_m > 0;
  int kinds = raw(pair.lie) | raw(pair.object) << 3 | raw(pair.family) << 6 | kLayoutBits;
  for (const auto& [flag, bit] : kPairBits) kinds |= int{pair.*flag} << bit;
  out.Add(kinds | (has_provisional ? kHasProvisional : 0) | (pair.peak > 0 ? kHasPeak : 0));
  out.Add(static_cast<std::int32_t>(pair.serial));
  put(pair.position.x - vehicle.x, kPairStepsPerM);
  put(pair.position.y - vehicle.y, kPairStepsPerM);
  put(pair.velocity.x, kStepsPerMps);
  put(pair.velocity.y, kStepsPerMps);
  for (const auto& [number, rounding] : kPairNumbers) put(pair.*number, kStepsPerUnit, rounding);
  if (has_provisional) {
    put(pair.provisional_s, kStepsPerUnit);
    put(pair.adrift_m, kStepsPerM);
  }
  if (pair.peak > 0) put(pair.peak, kStepsPerUnit, Rounding::kUp);
  for (std::size_t cue = 0; cue < cues_of(pair); ++cue)
    put(pair.cues[cue], steps_of(cue), static_cast<Rounding>(kCueTraits[cue].feature.slope));
}

using RunNumbers = std::array<std::uint16_t, sizeof(ratio::Run) / 2>;

std::uint16_t mark_of(const Pair& pair) {
  return static_cast<std::uint16_t>(in_steps(pair.length_s, kStepsPerUnit, Rounding::kUp));
}

void write_run(const Pair& pair, std::string& out) {
  const auto put = [&](std::uint16_t number) {
    out += {static_cast<char>(number), static_cast<char>(number >> 8)};
  };
  const auto numbers = std::bit_cast<RunNumbers>(pair.run);
  const auto last = std::find_if(numbers.rbegin(), numbers.rend(), std::identity{});
  if (last == numbers.rend()) return;
  put(mark_of(pair));
  std::for_each(numbers.begin(), last.base(), put);
}

void write_pairs(const Dossier& dossier, pb::Dossier& out) {
  for (const Pair& pair : dossier.pairs) {
    write(pair, position_in(out), *out.mutable_pairs());
    write_run(pair, *out.add_runs());
  }
  while (!out.runs().empty() && out.runs().rbegin()->empty()) out.mutable_runs()->RemoveLast();
}

void read_run(std::string_view bytes, Pair& pair) {
  const auto get = [&](std::size_t index) {
    return static_cast<std::uint16_t>(static_cast<std::uint8_t>(bytes[2 * index]) |
                                      static_cast<std::uint8_t>(bytes[2 * index + 1]) << 8);
  };
  if (bytes.size() < 2 || get(0) != mark_of(pair)) return;
  RunNumbers numbers{};
  for (std::size_t index = 1; index < std::min(bytes.size() / 2, numbers.size() + 1); ++index)
    numbers[index - 1] = get(index);
  pair.run = std::bit_cast<ratio::Run>(numbers);
  // Damaged state must not divide by zero, or leave a limit of no length.
  if (std::min<float>({pair.run.odds, pair.run.uncounted_s, pair.run.mass_s}) < 0) pair.run = {};
}

// The order of a last list means nothing, and changes with each report. Sorted, most of it stays the same.
// Counting the lesser places is quicker than sorting so few, whose order no branch can foretell.
HARBORLINE_VECTORISED void write_in_order(const std::string& places, std::string& out) {
  constexpr std::size_t kLanes = 16;
  const std::size_t count = places.size() / 2;
  thread_local std::vector<std::int32_t> kept;
  kept.assign((count + kLanes - 1) / kLanes * kLanes, INT32_MAX);
  const std::span keys(kept);
  for (std::size_t index = 0; index < count; ++index) {
    keys[index] = static_cast<std::uint8_t>(places[2 * index]) << 23 |
                  static_cast<std::uint8_t>(places[2 * index + 1]) << 15 |
                  static_cast<int>(index % (1 << 15));
  }
  out.resize(2 * count);
  for (const std::int32_t key : keys.first(count)) {
    std::uint32_t lesser = 0;
    for (const std::int32_t other : keys) lesser += other < key ? 2 : 0;
    out[lesser] = static_cast<char>(key >> 23);
    out[lesser + 1] = static_cast<char>(key >> 15);
  }
}

void write(const sight::Precedent& precedent, pb::Dossier& out) {
  out.set_confirmed_m(shortened(precedent.confirmed_m, Rounding::kUp));
  out.set_longest_list(shortened(precedent.longest, Rounding::kUp));
  out.set_claimed_m(precedent.claimed_m);
  out.set_claimed_half_deg(precedent.claimed_half_deg);
  out.set_inward_large_m(precedent.inward_large_m);
  out.set_inward_m(precedent.inward_m);
  out.set_lapses(sight::packed(precedent.lapses));
  if (const sight::Sun& sun = precedent.sun; sun != sight::Sun{}) out.set_sun(sun.data(), sun.size());
  out.set_usual_range_m(shortened(precedent.usual_range_m));
  out.set_omits_senders(precedent.omits_senders);
}

// Damaged state must not put a number that isn't one into the judge.
class Numbers {
 public:
  float any(float value) {
    sound_ &= std::abs(value) < 1e9F;
    return value;
  }
  float from_zero(float value, float most = 1e9F) {
    sound_ &= value >= 0 && value <= most;
    return value;
  }
  void require(bool holds) { sound_ &= holds; }
  bool sound() const { return sound_; }

 private:
  bool sound_ = true;
};

// Takes one pair off the front of the column.
Pair read_pair(std::span<const std::int32_t>& column, Vec2 vehicle, Numbers& numbers) {
  const auto next = [&] {
    numbers.require(!column.empty());
    return column.empty() ? 0 : std::exchange(column, column.subspan(1)).front();
  };
  const auto get = [&](float steps) { return static_cast<float>(next()) / steps; };
  const auto kinds = static_cast<std::uint32_t>(next());
  Pair pair{.lie = schema::enum_of<Lie>(kinds & 7),
            .object = schema::enum_of<ObjectClass>(kinds >> 3 & 7),
            .family = schema::enum_of<Family>(kinds >> 6 & 7),
            .serial = static_cast<std::uint32_t>(next())};
  for (const auto& [flag, bit] : kPairBits) pair.*flag = (kinds >> bit & 1) != 0;
  pair.position = vehicle + Vec2{get(kPairStepsPerM), get(kPairStepsPerM)};
  pair.velocity = {get(kStepsPerMps), get(kStepsPerMps)};
  for (const auto& [number, rounding] : kPairNumbers) pair.*number = get(kStepsPerUnit);
  if ((kinds & kHasProvisional) != 0) {
    pair.provisional_s = numbers.from_zero(get(kStepsPerUnit));
    pair.adrift_m = numbers.from_zero(get(kStepsPerM));
  }
  if ((kinds & kHasPeak) != 0) pair.peak = numbers.from_zero(get(kStepsPerUnit));
  for (const auto& [number, rounding] : kPairNumbers) numbers.require(pair.*number >= 0);
  pair.limit_s = std::max(pair.limit_s, kReportS);
  for (std::size_t cue = 0; cue < cues_of(pair); ++cue)
    pair.cues[cue] = numbers.from_zero(get(steps_of(cue)));
  return pair;
}

Confirmed confirmation_of(const pb::Dossier::Flag& flag) {
  if (flag.has_confirmed()) return flag.confirmed() ? Confirmed::kYes : Confirmed::kNo;
  return flag.hold() == raw(HoldCause::kNone) ? Confirmed::kNo : Confirmed::kPerhaps;
}

std::vector<Skipped> skipped_in(const pb::Dossier& in) {
  std::vector<Skipped> ranges;
  for (int index = 0; index < std::min(in.skipped_after_size(), in.skipped_through_size()); ++index) {
    const Skipped range{in.skipped_after(index), in.skipped_through(index)};
    if (range.after < range.through && (ranges.empty() || ranges.back().through <= range.after))
      ranges.push_back(range);
  }
  return ranges;
}

sight::Sun sun_in(std::string_view bytes) {
  sight::Sun sun{};
  std::ranges::copy(bytes.substr(0, sun.size()), sun.begin());
  return sun;
}

// Earlier releases don't say how firm a flag was when they closed it, so no copy can reopen those.
bool read_closed_flags(const pb::Dossier& in, Dossier& dossier) {
  const auto row =
      in.closed_flags().empty() ? record::Row{} : record::unpack_row(schema::bytes_in(in.closed_flags()));
  if (!row) return false;
  const auto is_open = [&](FlagKey flag) { return contains(dossier.open_flags, flag, &OpenFlag::key); };
  std::vector<record::Entry> entries;
  std::ranges::copy_if(row->entries(), std::back_inserter(entries),
                       [&](const record::Entry& entry) { return !entry.is_open() && !is_open(entry.key); });
  dossier.closed_flags = record::Row(std::exchange(entries, {}));
  for (int index = 0; index < std::min(in.latest_serials_size(), in.latest_tags_size()); ++index) {
    const FlagKey flag{in.latest_serials(index), FlagTag{in.latest_tags(index)}};
    if (!is_open(flag) && row->find(flag) == nullptr) entries.push_back({flag, record::Firmness::kConfirmed});
  }
  for (std::uint32_t back = 0; in.closed_flags().empty() && back < kFlagsRemembered; ++back) {
    const FlagKey unmarked{dossier.flags_raised - std::min(back, dossier.flags_raised)};
    if (unmarked.serial > 0 && !contains(in.latest_serials(), unmarked.serial) &&
        dossier.has_closed(unmarked))
      entries.push_back({unmarked, record::Firmness::kConfirmed});
  }
  dossier.closed_flags.close(std::move(entries));
  return true;
}

void write_closed_flags(const Dossier& dossier, pb::Dossier& out) {
  const std::vector<FlagKey> latest = dossier.latest_flags();
  for (const FlagKey flag : std::span(latest).last(std::min(latest.size(), kFlagsRemembered))) {
    out.add_latest_serials(flag.serial);
    out.add_latest_tags(raw(flag.tag));
  }
  out.set_closed_flags(schema::field_of(record::pack(dossier.closed_flags)));
}

std::optional<Dossier> read(const pb::Dossier& in) {
  if (in.open_flags_size() > int{kMaxOpenFlags} || in.latest_serials_size() > int{kMostFlagsRemembered})
    return std::nullopt;
  Numbers numbers;
  Dossier dossier{.version = in.version(),
                  .flags_raised = in.flags_raised(),
                  .skipped = skipped_in(in),
                  .decisions = {in.decisions(), {in.latest_decisions().begin(), in.latest_decisions().end()}},
                  .lied_s = numbers.from_zero(in.lied_s()),
                  .history = numbers.from_zero(in.history()),
                  .trust = numbers.from_zero(in.trust(), 1),
                  .behind = in.behind(),
                  .broad = {numbers.from_zero(in.agreed()), numbers.from_zero(in.disagreed())},
                  .slow_sum = numbers.from_zero(in.slow_sum()),
                  .bearings = {.recovery_s = numbers.from_zero(in.recovery_s()),
                               .lost_s = numbers.from_zero(in.lost_s())},
                  .precedent = {numbers.from_zero(in.confirmed_m()), numbers.from_zero(in.longest_list()),
                                numbers.from_zero(in.claimed_m()), numbers.from_zero(in.claimed_half_deg()),
                                numbers.from_zero(in.inward_large_m()), numbers.from_zero(in.inward_m()),
                                sight::lapses_in(in.lapses()), sun_in(in.sun()),
                                numbers.from_zero(in.usual_range_m()), in.omits_senders()},
                  .source = {schema::time_of(in.judged_us()), schema::duration_of(in.counted_beyond_us())},
                  .unsampled_s = numbers.from_zero(in.unsampled_s())};
  if (in.has_postdated_us()) dossier.source.postdated = schema::duration_of(in.postdated_us());
  for (const pb::Dossier::Flag& flag : in.open_flags()) {
    dossier.open_flags.push_back({flag.serial(), schema::enum_of<FlagKind>(flag.kind()),
                                  schema::enum_of(flag.hold(), HoldCause::kUpgrade),
                                  numbers.from_zero(flag.agreed_s()), confirmation_of(flag),
                                  FlagTag{flag.tag()}, schema::unknown_fields_of(flag)});
  }
  numbers.require(read_closed_flags(in, dossier));
  dossier.on_probation = in.on_probation();
  dossier.probation_sum = numbers.from_zero(in.probation_sum());
  dossier.lost_sum = numbers.from_zero(in.lost_sum());
  dossier.owed_s = numbers.from_zero(in.owed_s());
  numbers.require(in.suspicion() <= raw(record::Lapses::kLast));
  dossier.suspicion = {in.suspicion_changes(), static_cast<record::Lapses>(in.suspicion())};
  if (in.alignment_size() == std::ssize(kAlignmentSteps)) {
    const auto value = [&](int index) {
      return static_cast<float>(in.alignment(index)) / kAlignmentSteps.at(index);
    };
    dossier.bearings.alignment = {{value(0), value(1)}, value(2), value(3)};
  }
  dossier.bearings.speed_mps = static_cast<float>(in.speed_mps());
  dossier.bearings.on_trial = in.on_trial();
  if (in.has_range_m()) dossier.bearings.range_m = static_cast<float>(in.range_m());
  if (in.position_size() == 2) dossier.bearings.position = position_in(in);
  for (std::span<const std::int32_t> column(in.pairs().data(), in.pairs().size());
       !column.empty() && numbers.sound();) {
    dossier.pairs.push_back(read_pair(column, dossier.bearings.position.value_or(Vec2{}), numbers));
    numbers.require(dossier.pairs.size() <= kMaxPairs);
  }
  for (int index = 0; index < std::min<int>(in.runs_size(), static_cast<int>(dossier.pairs.size())); ++index)
    read_run(in.runs(index), dossier.pairs[index]);
  for (std::size_t rate = 0; rate < std::min<std::size_t>(in.rates().size() / 3, kRateCount); ++rate) {
    const float samples = unpack(in.rates()[3 * rate + 1]);
    dossier.tallies[rate] = {unpack(in.rates()[3 * rate]) * samples, samples};
    dossier.make_rates[rate] = unpack(in.rates()[3 * rate + 2]);
  }
  dossier.source.last_list = {in.last_list(), numbers.any(in.last_list_age_s()), in.last_list_is_whole()};
  dossier.source.absences =
      decode<intake::Absences>(schema::bytes_in(in.absences())).value_or(intake::Absences{});
  if (in.slips_size() == 2)
    dossier.tallies[kSlips] = {numbers.from_zero(in.slips(0)), numbers.from_zero(in.slips(1))};
  dossier.unknown_fields = schema::unknown_fields_of(in);
  return numbers.sound() ? std::optional(std::move(dossier)) : std::nullopt;
}

}  // namespace

std::size_t numbers_in_first_pair(std::span<const std::uint32_t> column) {
  constexpr std::size_t kBeforeNumbers = 6;
  constexpr std::size_t kLeast = kBeforeNumbers + kPairNumbers.size();
  static_assert(kPairNumbers[1].first == &Pair::length_s);
  if (column.size() <= kLeast) return column.size();
  const std::uint32_t kinds = column[0];
  const std::size_t cues = (kinds & 7) == raw(Lie::kHidden) ? std::size_t{kCueCount} : 1;
  return std::min(kLeast + ((kinds & kHasProvisional) != 0 ? 2 : 0) + ((kinds & kHasPeak) != 0 ? 1 : 0) +
                      (column[kBeforeNumbers + 1] != 0 ? cues : 0),
                  column.size());
}

Bytes stored(const Dossier& dossier) {
  thread_local pb::Dossier out;  // Kept for its memory, since every round stores every dossier.
  out.Clear();
  out.set_version(dossier.version);
  out.set_trust(dossier.trust);
  out.set_agreed(shortened(dossier.broad.agreed, Rounding::kDown));
  out.set_disagreed(shortened(dossier.broad.disagreed, Rounding::kUp));
  out.set_judged_us(schema::microseconds_of(dossier.source.judged));
  out.set_counted_beyond_us(dossier.source.counted_beyond.count());
  if (dossier.source.postdated) out.set_postdated_us(dossier.source.postdated->count());
  const Bearings& bearings = dossier.bearings;
  const std::array alignment{bearings.alignment.shift.x, bearings.alignment.shift.y,
                             bearings.alignment.turn_rad, bearings.alignment.lead_s};
  for (std::size_t index = 0; index < alignment.size(); ++index)
    out.add_alignment(in_steps(alignment.at(index), kAlignmentSteps.at(index)));
  if (bearings.position) {
    out.add_position(in_steps(bearings.position->x, kStepsPerM));
    out.add_position(in_steps(bearings.position->y, kStepsPerM));
  }
  out.set_speed_mps(static_cast<std::uint32_t>(bearings.speed_mps));
  if (bearings.range_m)
    out.set_range_m(static_cast<std::uint32_t>(std::min<float>(*bearings.range_m, UINT16_MAX)));
  out.set_on_trial(bearings.on_trial);
  out.set_recovery_s(bearings.recovery_s);
  out.set_lost_s(bearings.lost_s);
  write_pairs(dossier, out);
  out.set_slow_sum(dossier.slow_sum);
  std::string& rates = *out.mutable_rates();
  rates.reserve(3 * std::size_t{kRateCount});
  for (std::size_t rate = 0; rate < kRateCount; ++rate) {
    const Tally& tally = dossier.tallies[rate];
    rates += {pack(tally.samples > 0 ? tally.sum / tally.samples : 0), pack(tally.samples),
              pack(dossier.make_rates[rate])};
  }
  if (const Tally& slips = dossier.tallies[kSlips];
      slips.samples > 0 && dossier.make_rates[kSlips] < kFlawlessSlips) {
    out.add_slips(slips.sum);
    out.add_slips(slips.samples);
  }
  out.set_unsampled_s(shortened(dossier.unsampled_s));
  out.set_flags_raised(dossier.flags_raised);
  for (const Skipped& range : dossier.skipped) {
    out.add_skipped_after(range.after);
    out.add_skipped_through(range.through);
  }
  for (const OpenFlag& flag : dossier.open_flags) {
    pb::Dossier::Flag& written = *out.add_open_flags();
    written.set_serial(flag.serial);
    written.set_kind(raw(flag.kind));
    written.set_hold(raw(flag.hold));
    written.set_agreed_s(flag.agreed_s);
    if (flag.confirmed != Confirmed::kPerhaps) written.set_confirmed(flag.confirmed == Confirmed::kYes);
    written.set_tag(raw(flag.tag));
    if (!flag.unknown_fields.empty()) written.MergeFromString(flag.unknown_fields);
  }
  if (dossier.flags_raised > 0 || !dossier.closed_flags.empty()) write_closed_flags(dossier, out);
  out.set_on_probation(dossier.on_probation);
  out.set_probation_sum(dossier.probation_sum);
  out.set_lost_sum(dossier.lost_sum);
  out.set_owed_s(dossier.owed_s);
  out.set_suspicion_changes(dossier.suspicion.changes);
  out.set_suspicion(raw(dossier.suspicion.lapses));
  out.set_decisions(dossier.decisions.count);
  out.mutable_latest_decisions()->Add(dossier.decisions.latest.begin(), dossier.decisions.latest.end());
  out.set_lied_s(dossier.lied_s);
  out.set_history(dossier.history);
  out.set_behind(dossier.behind);
  write_in_order(dossier.source.last_list.places, *out.mutable_last_list());
  out.set_last_list_age_s(dossier.source.last_list.age_s);
  out.set_last_list_is_whole(dossier.source.last_list.is_whole);
  if (!dossier.source.absences.places.empty())
    out.set_absences(schema::field_of(encode(dossier.source.absences)));
  write(dossier.precedent, out);
  if (!dossier.unknown_fields.empty()) out.MergeFromString(dossier.unknown_fields);

  Bytes bytes(kMagic.size() + out.ByteSizeLong());
  out.SerializeWithCachedSizesToArray(std::ranges::copy(kMagic, bytes.data()).out);
  return bytes;
}

std::optional<Dossier> read_dossier(ByteView bytes) {
  if (bytes.size() < kMagic.size() || !std::ranges::equal(bytes.first(kMagic.size()), kMagic))
    return std::nullopt;
  const auto message = schema::parse<pb::Dossier>(bytes.subspan(kMagic.size()));
  return message ? read(*message) : std::nullopt;
}

}  // namespace harborline::judge
