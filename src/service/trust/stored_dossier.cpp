#include <bit>

#include "schema/message.h"
#include "trust/dossier.pb.h"
#include "trust/released_dossier.h"

namespace harborline::trust {
namespace {

// No released dossier begins so: its first field is a number in its shortest form, and this is a long zero.
constexpr std::array<std::uint8_t, 2> kMark{0x80, 0x00};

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

void write(const Pair& pair, pb::Dossier::Pair& out) {
  out.set_lie(raw(pair.lie));
  out.set_object(raw(pair.object));
  out.set_family(raw(pair.family));
  out.set_east_m(pair.position.x);
  out.set_north_m(pair.position.y);
  out.set_east_mps(pair.velocity.x);
  out.set_north_mps(pair.velocity.y);
  out.set_sum(pair.sum);
  const auto& slices = pair.window.slices;
  out.mutable_slices()->Add(slices.begin(), std::find_if(slices.rbegin(), slices.rend(), [](float slice) {
                                              return slice != 0;
                                            }).base());
  out.set_filled(pair.window.filled);
  out.set_length_s(pair.length_s);
  out.set_limit_s(pair.limit_s);
  out.set_quiet_s(pair.quiet_s);
  out.set_returns(pair.returns);
  out.set_onset(pair.onset);
  out.set_lapsed_s(pair.lapsed_s);
  out.set_steadiness(pair.steadiness);
  out.set_serial(pair.serial);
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
  bool sound() const { return sound_; }

 private:
  bool sound_ = true;
};

Pair read(const pb::Dossier::Pair& in, Numbers& numbers) {
  Pair pair{.lie = schema::enum_of<Lie>(in.lie()),
            .object = schema::enum_of<ObjectClass>(in.object()),
            .family = schema::enum_of<Family>(in.family()),
            .position = {numbers.any(in.east_m()), numbers.any(in.north_m())},
            .velocity = {numbers.any(in.east_mps()), numbers.any(in.north_mps())},
            .sum = numbers.any(in.sum()),
            .window = {.filled = numbers.from_zero(in.filled(), 1)},
            .length_s = numbers.from_zero(in.length_s()),
            .limit_s = std::max(numbers.from_zero(in.limit_s()), kReportS),
            .quiet_s = numbers.from_zero(in.quiet_s()),
            .returns = numbers.from_zero(in.returns()),
            .onset = numbers.from_zero(in.onset()),
            .lapsed_s = numbers.from_zero(in.lapsed_s()),
            .steadiness = numbers.from_zero(in.steadiness()),
            .serial = in.serial()};
  for (int slice = 0; slice < std::min<int>(in.slices_size(), Window::kSlices + 1); ++slice)
    pair.window.slices[slice] = numbers.from_zero(in.slices(slice));
  return pair;
}

std::optional<Dossier> read(const pb::Dossier& in) {
  if (in.pairs_size() > int{kMaxPairs} || in.open_flags_size() > int{kMaxOpenFlags}) return std::nullopt;
  Numbers numbers;
  Dossier dossier{.version = in.version(),
                  .flags_raised = in.flags_raised(),
                  .lied_s = numbers.from_zero(in.lied_s()),
                  .history = numbers.from_zero(in.history()),
                  .trust = numbers.from_zero(in.trust(), 1),
                  .behind = in.behind(),
                  .broad = {numbers.from_zero(in.agreed()), numbers.from_zero(in.disagreed())},
                  .slow_sum = numbers.from_zero(in.slow_sum()),
                  .bearings = {.recovery_s = numbers.from_zero(in.recovery_s()),
                               .lost_s = numbers.from_zero(in.lost_s())},
                  .precedent = {numbers.from_zero(in.confirmed_m()), numbers.from_zero(in.listed())},
                  .judged = schema::time_of(in.judged_us()),
                  .unsampled_s = numbers.from_zero(in.unsampled_s())};
  for (const pb::Dossier::Flag& flag : in.open_flags()) {
    dossier.open_flags.push_back({flag.serial(), schema::enum_of<FlagKind>(flag.kind()),
                                  schema::enum_of(flag.hold(), HoldCause::kUpgrade),
                                  numbers.from_zero(flag.agreed_s())});
  }
  for (const pb::Dossier::Pair& pair : in.pairs()) dossier.pairs.push_back(read(pair, numbers));
  if (const auto& values = in.alignment(); values.size() == 4)
    dossier.bearings.alignment = {
        {numbers.any(values[0]), numbers.any(values[1])}, numbers.any(values[2]), numbers.any(values[3])};
  if (in.position_size() == 2)
    dossier.bearings.position = Vec2{numbers.any(in.position(0)), numbers.any(in.position(1))};
  for (std::size_t rate = 0; rate < std::min<std::size_t>(in.rates().size() / 3, kRateCount); ++rate) {
    const float samples = unpack(in.rates()[3 * rate + 1]);
    dossier.tallies[rate] = {unpack(in.rates()[3 * rate]) * samples, samples};
    dossier.make_rates[rate] = unpack(in.rates()[3 * rate + 2]);
  }
  return numbers.sound() ? std::optional(std::move(dossier)) : std::nullopt;
}

}  // namespace

Bytes stored(const Dossier& dossier) {
  pb::Dossier out;
  out.set_version(dossier.version);
  out.set_trust(dossier.trust);
  out.set_agreed(dossier.broad.agreed);
  out.set_disagreed(dossier.broad.disagreed);
  out.set_judged_us(schema::microseconds_of(dossier.judged));
  const Bearings& bearings = dossier.bearings;
  const std::array alignment{bearings.alignment.shift.x, bearings.alignment.shift.y,
                             bearings.alignment.turn_rad, bearings.alignment.lead_s};
  out.mutable_alignment()->Add(alignment.begin(), alignment.end());
  if (bearings.position) {
    out.add_position(bearings.position->x);
    out.add_position(bearings.position->y);
  }
  out.set_recovery_s(bearings.recovery_s);
  out.set_lost_s(bearings.lost_s);
  for (const Pair& pair : dossier.pairs) write(pair, *out.add_pairs());
  out.set_slow_sum(dossier.slow_sum);
  std::string& rates = *out.mutable_rates();
  rates.reserve(3 * std::size_t{kRateCount});
  for (std::size_t rate = 0; rate < kRateCount; ++rate) {
    const Tally& tally = dossier.tallies[rate];
    rates += {pack(tally.samples > 0 ? tally.sum / tally.samples : 0), pack(tally.samples),
              pack(dossier.make_rates[rate])};
  }
  out.set_unsampled_s(dossier.unsampled_s);
  out.set_flags_raised(dossier.flags_raised);
  for (const OpenFlag& flag : dossier.open_flags) {
    pb::Dossier::Flag& written = *out.add_open_flags();
    written.set_serial(flag.serial);
    written.set_kind(raw(flag.kind));
    written.set_hold(raw(flag.hold));
    written.set_agreed_s(flag.agreed_s);
  }
  out.set_lied_s(dossier.lied_s);
  out.set_history(dossier.history);
  out.set_behind(dossier.behind);
  out.set_confirmed_m(dossier.precedent.confirmed_m);
  out.set_listed(dossier.precedent.listed);

  Bytes bytes(kMark.size() + out.ByteSizeLong());
  out.SerializeWithCachedSizesToArray(std::ranges::copy(kMark, bytes.data()).out);
  return bytes;
}

std::optional<Dossier> read_dossier(ByteView bytes) {
  if (bytes.size() < kMark.size() || !std::ranges::equal(bytes.first(kMark.size()), kMark))
    return read_released_dossier(bytes);
  const auto message = schema::parse<pb::Dossier>(bytes.subspan(kMark.size()));
  return message ? read(*message) : std::nullopt;
}

}  // namespace harborline::trust
