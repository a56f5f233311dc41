#include "node/deltas.h"

#include <absl/container/inlined_vector.h>

#include <variant>

#include "base/codec.h"
#include "node/columns.h"
#include "region/keys.h"

namespace harborline::node {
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
    case kOf(Shape::kRound, 2):
      return Shape::kTracks;
    case kOf(Shape::kTracks, 2):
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

constexpr std::array<std::uint8_t, 2> kDossierMark{0x80, 0x00};
constexpr std::uint32_t kMarkTag = 7;

bool equal(ByteView one, ByteView other) {
  return std::equal(one.begin(), one.end(), other.begin(), other.end());
}

// False unless `join` would give those very bytes back.
bool split(ByteView bytes, Fields& out) {
  const std::uint8_t* at = bytes.data();
  const std::uint8_t* end = at + bytes.size();
  if (bytes.size() >= kDossierMark.size() && equal(bytes.first(kDossierMark.size()), kDossierMark)) {
    out.push_back({kMarkTag});
    at += kDossierMark.size();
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
    out.insert(out.end(), kDossierMark.begin(), kDossierMark.end());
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

}  // namespace

// To an Encoder a value is a view of it, and to a Decoder an empty buffer.
class Deltas::Model {
 public:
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
    steps = code(coder, key_steps_, steps);
    if (steps == kElsewhere) {
      key.table = static_cast<Table>(code(coder, key_table_, raw(key.table)));
      auto* context = key_halves_.begin();
      for (std::uint64_t* number : {&key.id, &key.part}) {
        const std::uint64_t high = code(coder, *context++, *number >> 32);
        *number = high << 32 | code(coder, *context++, *number);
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

  Context change_count;
  Context erases;

 private:
  struct FieldContexts {
    Odds source;  // Of what comes in this field's place.
    Odds is_plain;
    Context size;
    ColumnModel::Plain numbers;
    std::array<Number, 64> steps_after{};  // By a hash of the old number, since a timer repeats its values.
  };

  FieldContexts& contexts_of(Shape shape, std::uint32_t tag) {
    std::unique_ptr<FieldContexts>& contexts = fields_[raw(shape)][(tag >> 3) % kFieldNumbers];
    if (!contexts) contexts = std::make_unique<FieldContexts>();
    return *contexts;
  }

  template <class Coder>
  void code_field(Coder& coder, Shape shape, Field old, Drift drift, Value<Coder> now) {
    FieldContexts& contexts = contexts_of(shape, old.tag);
    if (old.tag % 8 == kFixed32 || old.tag % 8 == kFixed64) return code_fixed(coder, contexts, old, now);
    const Content content = content_of(shape, old.tag >> 3);
    const auto* column = std::get_if<Column>(&content);
    if (column != nullptr ? code_column(coder, contexts, *column, old.bytes, drift, now)
                          : code_message(coder, contexts, std::get<Shape>(content), old.bytes, drift, now))
      return;
    const Number size = code(coder, plain_size_, now.size());
    if constexpr (Coder::kEncodes) {
      coder.plain(now);
    } else {
      const ByteView bytes = coder.plain(size);
      now.assign(bytes.begin(), bytes.end());
    }
  }

  // A float's bits change little when it does.
  template <class Coder>
  void code_fixed(Coder& coder, FieldContexts& contexts, Field old, Value<Coder> now) {
    const std::size_t words = old.tag % 8 == kFixed64 ? 2 : 1;
    if constexpr (!Coder::kEncodes) now.resize(words * sizeof(Number));
    for (std::size_t word = 0; word < words; ++word) {
      Number guess = 0;
      Number number = 0;
      if (!old.bytes.empty()) std::memcpy(&guess, &old.bytes[word * sizeof guess], sizeof guess);
      std::memcpy(&number, &now[word * sizeof number], sizeof number);
      Number& last_step = contexts.steps_after[guess * 0x9E3779B1 >> 26];
      Number step = number - guess;
      code_step(coder, contexts.numbers[word], step, last_step);
      last_step = step;
      number = guess + step;
      if constexpr (!Coder::kEncodes) std::memcpy(&now[word * sizeof number], &number, sizeof number);
    }
  }

  // This and the next return false if the bytes are not of that form.
  template <class Coder>
  bool code_column(Coder& coder, FieldContexts& contexts, Column column, ByteView old, Drift drift,
                   Value<Coder> now) {
    std::uint32_t is_plain =
        (column == Column::kBytes && now.size() > kLongestPlainColumn) || !unpack(column, now, numbers_);
    coder.symbol(contexts.is_plain, is_plain);
    if (is_plain != 0) return false;
    if (!unpack(column, old, old_numbers_)) old_numbers_.clear();
    if (column == Column::kPairs) {
      columns_.code_pairs(coder, drift, old_numbers_, numbers_);
    } else if (column == Column::kPlaces) {
      columns_.code_places(coder, old_numbers_, numbers_);
    } else if (column == Column::kTracks) {
      columns_.code_tracks(coder, drift, old_numbers_, numbers_);
    } else {
      columns_.code_plain(coder, contexts.size, contexts.numbers, old_numbers_, numbers_);
    }
    if constexpr (!Coder::kEncodes) pack(column, numbers_, now);
    return true;
  }

  template <class Coder>
  bool code_message(Coder& coder, FieldContexts& contexts, Shape shape, ByteView old_bytes, Drift drift,
                    Value<Coder> now) {
    Fields fields;
    std::uint32_t is_plain = !split(now, fields);
    coder.symbol(contexts.is_plain, is_plain);
    if (is_plain != 0) return false;
    Fields old_fields;
    if (!split(old_bytes, old_fields)) old_fields.clear();
    if (Coder::kEncodes && shape == Shape::kRound) drift = drift_of_round(old_fields, fields);
    if (Coder::kEncodes && shape == Shape::kDossier && !old_fields.empty())
      drift = drift_of_dossier(old_fields, fields);
    std::span<const Field> old(old_fields);
    Bytes decoded;
    for (std::span<const Field> rest(fields);;) {
      std::uint32_t source = source_of(rest, old);
      coder.symbol(old.empty() ? after_the_last_[raw(shape)] : contexts_of(shape, old[0].tag).source, source);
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
    return code(coder, tag_after_[(last_tag_ >> 3) % kFieldNumbers], tag);
  }

  std::array<std::array<std::unique_ptr<FieldContexts>, kFieldNumbers>, raw(Shape::kCount)> fields_;
  std::array<Odds, raw(Shape::kCount)> after_the_last_;
  std::array<Context, kFieldNumbers> tag_after_;
  std::uint32_t last_tag_ = 0;
  Context plain_size_;
  Context key_steps_;
  Context key_table_;
  std::array<Context, 4> key_halves_;
  ColumnModel columns_;
  Numbers old_numbers_;  // These two are kept for their memory.
  Numbers numbers_;
};

Deltas::Deltas() : model_(std::make_unique<Model>()) {}
Deltas::~Deltas() = default;

Bytes Deltas::encode(const replica::StoredReplica& old, ByteView header, const Changes& changes) {
  Encoder encoder;
  model_->code_value(encoder, kHeaderField, old.header, header);
  code(encoder, model_->change_count, changes.size());
  auto next = old.state.begin();
  for (const Change& change : changes) {
    Key key = change.key;
    const ByteView before = model_->code_key(encoder, old.state, next, key);
    if (code(encoder, model_->erases, change.value ? 0 : 1); change.value)
      model_->code_value(encoder, field_of(key), before, *change.value);
  }
  return encoder.finish();
}

void Deltas::decode(ByteView bytes, const replica::StoredReplica& old, Bytes& header, Changes& changes) {
  Decoder decoder(bytes);
  model_->code_value<Decoder>(decoder, kHeaderField, old.header, header);
  auto next = old.state.begin();
  for (Number count = code(decoder, model_->change_count, 0); count > 0; --count) {
    Change& change = changes.emplace_back();
    const ByteView before = model_->code_key(decoder, old.state, next, change.key);
    if (code(decoder, model_->erases, 0) == 0)
      model_->code_value<Decoder>(decoder, field_of(change.key), before, change.value.emplace());
  }
}

}  // namespace harborline::node
