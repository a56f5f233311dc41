#include "deltas/deltas.h"

#include <absl/container/inlined_vector.h>

#include <variant>

#include "base/codec.h"
#include "deltas/columns.h"
#include "judge/stored_dossier.h"
#include "region/keys.h"

namespace harborline::deltas {
namespace {

// The protobuf messages that are taken apart. A dossier's first two bytes pass for a field of its own.
enum class Shape : std::uint8_t { kValue, kHeader, kOther, kDossier, kParcel, kRound, kTracks, kCount };
using Content = std::variant<Column, Shape>;

// A value is coded as a field of kValue, under one of these numbers or its table's.
constexpr std::uint32_t kHeaderField = 100;
constexpr std::uint32_t kRoundField = 101;

constexpr std::uint32_t kJudgedField = 5;
constexpr std::uint32_t kPositionField = 90;
constexpr std::uint32_t kRoundTimeField = 1;
constexpr std::uint32_t kTracksField = 2;  // Of a round, and again of what that field holds.
// Higher numbers share their contexts with lower ones.
constexpr std::size_t kFieldNumbers = 128;
// A longer field of no known layout is written as it is.
constexpr std::size_t kLongestPlainColumn = 64;
// Among repeated fields, an equal one is looked for this far ahead.
constexpr std::size_t kLookAhead = 8;

Content content_of(Shape shape, std::uint32_t number) {
  constexpr auto kOf = [](Shape of, std::uint32_t field) { return field << 3 | raw(of); };
  switch (kOf(shape, number)) {
    case kOf(Shape::kValue, raw(Table::kDossier)):
    case kOf(Shape::kParcel, 4):
      return Shape::kDossier;
    case kOf(Shape::kValue, raw(Table::kOutbox)):
      return Shape::kParcel;
    case kOf(Shape::kValue, raw(Table::kWorking)):
      return Shape::kOther;
    case kOf(Shape::kValue, kHeaderField):
      return Shape::kHeader;
    case kOf(Shape::kValue, kRoundField):
      return Shape::kRound;
    case kOf(Shape::kRound, kTracksField):
      return Shape::kTracks;
    case kOf(Shape::kTracks, kTracksField):
      return Column::kTracks;
    case kOf(Shape::kDossier, 8):
      return Column::kPairs;
    case kOf(Shape::kDossier, 45):
      return Column::kPlaces;
    case kOf(Shape::kDossier, kPositionField):
    case kOf(Shape::kDossier, 91):
      return Column::kSigned;
    default:
      return Column::kBytes;
  }
}

std::uint32_t field_of(const Key& key) { return key == region::kTracksKey ? kRoundField : raw(key.table); }

enum WireType : std::uint8_t { kVarint, kFixed64, kSized, kFixed32 = 5 };

struct Field {
  std::uint32_t tag = 0;  // Its number, and then three bits of WireType.
  ByteView bytes;         // Without the tag or the size.
};
using Fields = absl::InlinedVector<Field, 40>;

constexpr std::array<std::uint8_t, 2> kDossierMagic{0x80, 0x00};
constexpr std::uint32_t kMarkTag = 7;

bool equal(ByteView one, ByteView other) {
  return std::equal(one.begin(), one.end(), other.begin(), other.end());
}

// False unless `join` would give those very bytes back.
bool split(ByteView bytes, Fields& out) {
  const std::uint8_t* at = bytes.data();
  const std::uint8_t* end = at + bytes.size();
  if (bytes.size() >= kDossierMagic.size() && equal(bytes.first(kDossierMagic.size()), kDossierMagic)) {
    out.push_back({kMarkTag});
    at += kDossierMagic.size();
  }
  while (at != end) {
    Number tag = 0;
    if (!take_varint(at, end, tag) || tag >> 3 == 0) return false;
    Number size = tag % 8 == kFixed64 ? 8 : 4;
    if (tag % 8 == kVarint) {
      size = std::find_if(at, end, [](std::uint8_t byte) { return byte < 0x80; }) - at + 1;
    } else if (tag % 8 == kSized ? !take_varint(at, end, size) : tag % 8 != kFixed64 && tag % 8 != kFixed32) {
      return false;
    }
    if (size > end - at) return false;
    out.push_back({tag, {std::exchange(at, at + size), size}});
  }
  return true;
}

void join(const Field& field, Bytes& out) {
  if (field.tag == kMarkTag) {
    out.insert(out.end(), kDossierMagic.begin(), kDossierMagic.end());
  } else {
    put_varint(field.tag, out);
  }
  if (field.tag % 8 == kSized) put_varint(field.bytes.size(), out);
  out.insert(out.end(), field.bytes.begin(), field.bytes.end());
}

Reader reader_of(const Fields& fields, std::uint32_t number) {
  const auto* field = std::ranges::find(fields, number, [](const Field& one) { return one.tag >> 3; });
  return Reader(field == fields.end() ? ByteView{} : field->bytes);
}

Number ms_between(std::uint64_t old_us, std::uint64_t now_us) {
  return static_cast<Number>((now_us - old_us + 500) / 1000);
}

Drift drift_of_round(const Fields& old, const Fields& now) {
  return {ms_between(reader_of(old, kRoundTimeField).varint(), reader_of(now, kRoundTimeField).varint())};
}

Drift drift_of_dossier(const Fields& old, const Fields& now) {
  std::array<std::uint64_t, 2> judged_us{};
  reader_of(old, kJudgedField)(judged_us[0]);
  reader_of(now, kJudgedField)(judged_us[1]);
  Drift drift{ms_between(judged_us[0], judged_us[1])};
  Reader old_position = reader_of(old, kPositionField);
  Reader position = reader_of(now, kPositionField);
  for (Number& moved : drift.moved)
    moved = (signed_of(unzigzag(position.varint()) - unzigzag(old_position.varint()) + 2)) >>
            2;  // In a pair's steps.
  return drift;
}

// In the steps of a last list.
std::array<Number, 2> place_of_vehicle(const Fields& dossier) {
  Reader position = reader_of(dossier, kPositionField);
  std::array<Number, 2> place{};
  for (Number& axis : place) axis = signed_of(unzigzag(position.varint())) >> 4;
  return place;
}

Numbers tracks_in(const State& state) {
  Fields round;
  Fields saved;
  Numbers tracks;
  const bool is_sound = split(region::value_of(state, region::kTracksKey), round) &&
                        split(reader_of(round, kTracksField).rest(), saved) &&
                        unpack(Column::kTracks, reader_of(saved, kTracksField).rest(), tracks);
  if (!is_sound) tracks.clear();
  return tracks;
}

// How a field follows from the old ones that are left.
enum Source : std::uint8_t { kSame, kChanged, kSkip, kNew, kEnd };

Source source_of(std::span<const Field> now, std::span<const Field> old) {
  if (now.empty()) return kEnd;
  if (old.empty() || old[0].tag > now[0].tag) return kNew;
  if (old[0].tag < now[0].tag) return kSkip;
  if (equal(old[0].bytes, now[0].bytes)) return kSame;
  const auto comes_soon = [](const Field& field, std::span<const Field> in) {
    for (std::size_t index = 1; index < std::min(in.size(), kLookAhead) && in[index].tag == field.tag;
         ++index) {
      if (equal(in[index].bytes, field.bytes)) return true;
    }
    return false;
  };
  return comes_soon(now[0], old) ? kSkip : comes_soon(old[0], now) ? kNew : kChanged;
}

// A field's contexts. kSource is of what comes in its place.
enum FieldContext : std::uint8_t { kSource, kIsPlain, kNumbers };

constexpr Ids<raw(Shape::kCount), kFieldNumbers, kNumbers + kPlainContexts> kFieldIds{kColumnContexts};
constexpr Ids<raw(Shape::kCount)> kAfterTheLastIds{kFieldIds.end()};
constexpr Ids<kFieldNumbers> kTagIds{kAfterTheLastIds.end()};  // By the field before.
constexpr Ids<> kPlainSizeId{kTagIds.end()};
constexpr Ids<> kKeyStepsId{kPlainSizeId.end()};
constexpr Ids<> kKeyTableId{kKeyStepsId.end()};
constexpr Ids<4> kKeyNumberIds{kKeyTableId.end()};
constexpr Ids<> kChangeId{kKeyNumberIds.end()};
static_assert(kChangeId.end() <= Codebook::kMostContexts);

std::size_t ids_of(Shape shape, std::uint32_t tag) {
  return kFieldIds(raw(shape), (tag >> 3) % kFieldNumbers, 0);
}

enum ChangeKind : std::uint8_t { kSets, kErases, kNoMore };

// For one write. To an Encoder a value is a view of it, and to a Decoder an empty buffer.
class Model {
 public:
  explicit Model(const State& old) : old_state_(old) {}

  template <class Coder>
  using Value = std::conditional_t<Coder::kEncodes, ByteView, Bytes&>;

  template <class Coder>
  void code_value(Coder& coder, std::uint32_t number, ByteView old, Value<Coder> now) {
    code_field(coder, Shape::kValue, {number << 3 | kSized, old}, {}, now);
  }

  // Most changes are to the key after the last. Returns the key's old value.
  template <class Coder>
  ByteView code_key(Coder& coder, const State& old, State::const_iterator& next, Key& key) {
    constexpr Number kElsewhere = UINT32_MAX;
    Number steps = 0;
    if constexpr (Coder::kEncodes) {
      auto entry = next;
      for (; entry != old.end() && entry->first < key && steps < kLookAhead; ++entry) ++steps;
      if (entry == old.end() || entry->first != key) steps = kElsewhere;
    }
    steps = code(coder, kKeyStepsId(), steps);
    if (steps == kElsewhere) {
      key.table = static_cast<Table>(code(coder, kKeyTableId(), raw(key.table)));
      std::size_t id = kKeyNumberIds(0);
      for (std::uint64_t* number : {&key.id, &key.part}) {
        code_key_number(coder, id, *number);
        id += 2;
      }
      next = old.lower_bound(key);
      if (next == old.end() || next->first != key) return {};
    } else {
      std::ranges::advance(next, steps, old.end());
      Decoder::require(next != old.end());
      key = next->first;
    }
    return next++->second;
  }

 private:
  // A long one names a vehicle. No codebook learns it, since a codebook outlasts a vehicle's erasure.
  template <class Coder>
  static void code_key_number(Coder& coder, std::size_t id, std::uint64_t& number) {
    auto high = static_cast<Number>(number >> 32);
    auto low = static_cast<Number>(number);
    if (code(coder, id, high != 0) == 0) {
      low = code(coder, id + 1, low);
    } else {
      coder.bits(32, high);
      coder.bits(32, low);
    }
    number = std::uint64_t{high} << 32 | low;
  }

  template <class Coder>
  void code_field(Coder& coder, Shape shape, Field old, Drift drift, Value<Coder> now) {
    const std::size_t ids = ids_of(shape, old.tag);
    if (old.tag % 8 == kFixed32 || old.tag % 8 == kFixed64) return code_fixed(coder, ids, old, now);
    const Content content = content_of(shape, old.tag >> 3);
    const auto* column = std::get_if<Column>(&content);
    if (column != nullptr ? code_column(coder, ids, *column, old.bytes, drift, now)
                          : code_message(coder, ids, std::get<Shape>(content), old.bytes, drift, now))
      return;
    const Number size = code(coder, kPlainSizeId(), now.size());
    if constexpr (Coder::kEncodes) {
      coder.plain(now);
    } else {
      const ByteView bytes = coder.plain(size);
      now.assign(bytes.begin(), bytes.end());
    }
  }

  // A float's bits change little when it does.
  template <class Coder>
  void code_fixed(Coder& coder, std::size_t ids, Field old, Value<Coder> now) {
    const std::size_t words = old.tag % 8 == kFixed64 ? 2 : 1;
    if constexpr (!Coder::kEncodes) now.resize(words * sizeof(Number));
    for (std::size_t word = 0; word < words; ++word) {
      Number guess = 0;
      Number number = 0;
      if (!old.bytes.empty()) std::memcpy(&guess, &old.bytes[word * sizeof guess], sizeof guess);
      std::memcpy(&number, &now[word * sizeof number], sizeof number);
      // One that is stored with fewer bits ends in zeros.
      Number is_short = (guess | number) % (1 << judge::kShortFloatZeros) == 0;
      coder.symbol(ids + kIsPlain, is_short);
      const int zeros = is_short != 0 ? judge::kShortFloatZeros : 0;
      Number& last_step = steps_after_[guess * 0x9E3779B1 >> 24];
      Number step = (number >> zeros) - (guess >> zeros);
      code_step(coder, coder.book()[ids + kNumbers + word], step, last_step);
      last_step = step;
      number = guess + (step << zeros);
      if constexpr (!Coder::kEncodes) std::memcpy(&now[word * sizeof number], &number, sizeof number);
    }
  }

  // This and the next return false if the bytes are not of that form.
  template <class Coder>
  bool code_column(Coder& coder, std::size_t ids, Column column, ByteView old, Drift drift,
                   Value<Coder> now) {
    std::uint32_t is_plain =
        (column == Column::kBytes && now.size() > kLongestPlainColumn) || !unpack(column, now, numbers_);
    coder.symbol(ids + kIsPlain, is_plain);
    if (is_plain != 0) return false;
    if (!unpack(column, old, old_numbers_)) old_numbers_.clear();
    if (column == Column::kPairs) {
      columns_.code_pairs(coder, drift, old_numbers_, numbers_);
    } else if (column == Column::kPlaces) {
      if (!columns_.has_courses()) columns_.chart_courses(tracks_in(old_state_));
      columns_.code_places(coder, vehicle_, old_numbers_, numbers_);
    } else if (column == Column::kTracks) {
      ColumnModel::code_tracks(coder, drift, old_numbers_, numbers_);
    } else {
      ColumnModel::code_plain(coder, ids + kNumbers, old_numbers_, numbers_);
    }
    if constexpr (!Coder::kEncodes) pack(column, numbers_, now);
    return true;
  }

  template <class Coder>
  bool code_message(Coder& coder, std::size_t ids, Shape shape, ByteView old_bytes, Drift drift,
                    Value<Coder> now) {
    Fields fields;
    std::uint32_t is_plain = !split(now, fields);
    coder.symbol(ids + kIsPlain, is_plain);
    if (is_plain != 0) return false;
    Fields old_fields;
    if (!split(old_bytes, old_fields)) old_fields.clear();
    if (Coder::kEncodes && shape == Shape::kRound) drift = drift_of_round(old_fields, fields);
    if (Coder::kEncodes && shape == Shape::kDossier && !old_fields.empty())
      drift = drift_of_dossier(old_fields, fields);
    if (shape == Shape::kDossier) vehicle_ = place_of_vehicle(old_fields);
    std::span<const Field> old(old_fields);
    Bytes decoded;
    for (std::span<const Field> rest(fields);;) {
      std::uint32_t source = source_of(rest, old);
      coder.symbol(old.empty() ? kAfterTheLastIds(raw(shape)) : ids_of(shape, old[0].tag) + kSource, source);
      if (source == kEnd) return true;
      Decoder::require(source == kNew || !old.empty());
      Field field = source == kNew ? Field{code_tag(coder, rest.empty() ? 0 : rest[0].tag)} : old[0];
      if (source != kNew) old = old.subspan(1);
      if (source == kSkip) continue;
      last_tag_ = field.tag;
      if constexpr (Coder::kEncodes) {
        if (source != kSame) code_field(coder, shape, field, drift, rest[0].bytes);
        rest = rest.subspan(1);
      } else {
        decoded.clear();
        if (source != kSame) code_field<Coder>(coder, shape, field, drift, decoded);
        join(source == kSame ? field : Field{field.tag, decoded}, now);
      }
    }
  }

  template <class Coder>
  std::uint32_t code_tag(Coder& coder, std::uint32_t tag) {
    return code(coder, kTagIds((last_tag_ >> 3) % kFieldNumbers), tag);
  }

  const State& old_state_;
  std::array<Number, 2> vehicle_{};
  std::uint32_t last_tag_ = 0;
  std::array<Number, 256> steps_after_{};  // By a hash of the old number, since timers repeat their values.
  ColumnModel columns_;
  Numbers old_numbers_;  // These two are kept for their memory.
  Numbers numbers_;
};

void encode_changes(Encoder& encoder, Model& model, const State& old, State::const_iterator next,
                    const Changes& changes, const auto& is_wanted) {
  for (const Change& change : changes) {
    if (!is_wanted(change.key)) continue;
    encoder.symbol(kChangeId(), change.value ? kSets : kErases);
    Key key = change.key;
    const ByteView before = model.code_key(encoder, old, next, key);
    if (change.value) model.code_value(encoder, field_of(key), before, *change.value);
  }
  encoder.symbol(kChangeId(), kNoMore);
}

void decode_changes(Decoder& decoder, Model& model, const State& old, State::const_iterator next,
                    Changes& changes) {
  for (std::uint32_t kind = 0; decoder.symbol(kChangeId(), kind), kind < kNoMore;) {
    Change& change = changes.emplace_back();
    const ByteView before = model.code_key(decoder, old, next, change.key);
    if (kind == kSets)
      model.code_value<Decoder>(decoder, field_of(change.key), before, change.value.emplace());
  }
}

}  // namespace

Bytes encode_round(Codebook& book, const State& old, const Changes& changes) {
  Encoder encoder(book);
  Model model(old);
  encode_changes(encoder, model, old, old.lower_bound({kFirstOfRound}), changes, is_of_round);
  return encoder.finish();
}

void decode_round(Codebook& book, ByteView bytes, const State& old, Changes& changes) {
  Decoder decoder(book, bytes);
  Model model(old);
  decode_changes(decoder, model, old, old.lower_bound({kFirstOfRound}), changes);
}

Bytes Deltas::encode(const replica::StoredReplica& old, ByteView header, const Changes& changes,
                     bool with_round) {
  Encoder encoder(book_);
  Model model(old.state);
  model.code_value(encoder, kHeaderField, old.header, header);
  encode_changes(encoder, model, old.state, old.state.begin(), changes,
                 [with_round](const Key& key) { return with_round || !is_of_round(key); });
  return encoder.finish();
}

void Deltas::decode(ByteView bytes, const replica::StoredReplica& old, Bytes& header, Changes& changes) {
  Decoder decoder(book_, bytes);
  Model model(old.state);
  model.code_value<Decoder>(decoder, kHeaderField, old.header, header);
  decode_changes(decoder, model, old.state, old.state.begin(), changes);
}

}  // namespace harborline::deltas
