// Reads and writes the types of asn1.h in UPER. Both throw Error for a value outside its range.
//
// `Dialect` is passed to the few types whose layout depends on who speaks. Those have `code(io)` in place of
// `fields(io)`, and call `io.whole`, `io.list` and `io.nested`.
#pragma once

#include <bit>

#include "v2x/asn1.h"
#include "v2x/bits.h"

namespace harborline::v2x {

template <class T>
inline constexpr bool kIsOptional = false;
template <class T>
inline constexpr bool kIsOptional<std::optional<T>> = true;

template <class... Alternatives>
inline constexpr int kKnownAlternatives = (!std::is_same_v<Alternatives, Unknown> + ...);

constexpr int bits_for(std::int64_t least, std::int64_t most) {
  return static_cast<int>(std::bit_width(static_cast<std::uint64_t>(most - least)));
}

template <class Dialect>
class Decoder {
 public:
  const Dialect dialect;

  template <class T>
  static void decode(ByteView bytes, Dialect spoken, T& value) {
    Decoder decoder(bytes, spoken);
    decoder.read(value);
    decoder.bits_.finish();
  }

  template <class... Members>
  [[gnu::always_inline]] void operator()(Members&... members) {
    int left = (0 + ... + kIsOptional<Members>);
    const std::uint64_t present = left > 0 ? bits_.take(left) : 0;
    (read_member(members, present, left), ...);
  }
  [[gnu::always_inline]] void extensible(auto&... members) {
    const bool is_extended = bits_.take(1) != 0;
    (*this)(members...);
    if (is_extended) take_addition(SIZE_MAX);
  }
  // Also keeps one of its additions, counted from 0.
  void extended(std::size_t place, std::optional<Bytes>& addition, auto&... members) {
    const bool is_extended = bits_.take(1) != 0;
    (*this)(members...);
    if (is_extended) addition = take_addition(place);
  }
  template <class T>
  [[gnu::always_inline]] void whole(T& value, std::int64_t least, std::int64_t most) {
    const std::int64_t given = least + static_cast<std::int64_t>(bits_.take(bits_for(least, most)));
    if (given > most) [[unlikely]]
      refuse("a number is outside its range");
    value = static_cast<T>(given);
  }
  void list(auto& items, int least, int most, Bounds kind) {
    std::size_t count = 0;
    if (is_beyond(kind)) {
      count = bits_.take_count();
    } else {
      whole(count, least, most);
    }
    items.clear();
    items.reserve(std::min<std::size_t>(count, most));
    while (items.size() < count) read(items.emplace_back());
  }
  // A value in an octet string of its own.
  template <class T>
  void nested(T& value) {
    const Bytes octets = bits_.take_octets();
    if constexpr (!std::is_same_v<T, Unknown>) decode(octets, dialect, value);
  }

 private:
  Decoder(ByteView bytes, Dialect spoken) : dialect(spoken), bits_(bytes) {}

  [[gnu::always_inline]] bool is_beyond(Bounds kind) {
    return kind == Bounds::kExtensible && bits_.take(1) != 0;
  }
  // Skips the others.
  std::optional<Bytes> take_addition(std::size_t wanted) {
    std::size_t present = 0;
    std::optional<std::size_t> rank;
    for (std::size_t place = 0, count = bits_.take_small() + 1; place < count; ++place) {
      if (bits_.take(1) == 0) continue;
      if (place == wanted) rank = present;
      ++present;
    }
    std::optional<Bytes> found;
    for (std::size_t each = 0; each < present; ++each) {
      if (Bytes octets = bits_.take_octets(); each == rank) found = std::move(octets);
    }
    return found;
  }

  template <class T>
  [[gnu::always_inline]] void read_member(T& member, std::uint64_t present, int& left) {
    if constexpr (!kIsOptional<T>) {
      read(member);
    } else if ((present >> --left & 1) != 0) {
      read(member.emplace());
    }
  }
  template <class T>
  [[gnu::always_inline]] void read(T& value) {
    if constexpr (requires { value.code(*this); }) {
      value.code(*this);
    } else {
      value.fields(*this);
    }
  }
  void read(bool& value) { value = bits_.take(1) != 0; }
  void read(Bytes& octets) { octets = bits_.take_octets(); }
  void read(Unknown& value) { nested(value); }
  template <std::int64_t Least, std::int64_t Most>
  [[gnu::always_inline]] void read(Int<Least, Most>& number) {
    whole(number.value, Least, Most);
  }
  template <class T, int Least, int Most, Bounds Kind, class Items>
  void read(List<T, Least, Most, Kind, Items>& items) {
    list(items, Least, Most, Kind);
  }
  template <int Count, Bounds Kind>
  void read(Bits<Count, Kind>& string) {
    const std::size_t count = is_beyond(Kind) ? bits_.take_count() : Count;
    const int known = static_cast<int>(std::min<std::size_t>(count, Count));
    string.value = static_cast<std::uint32_t>(bits_.take(known) << (Count - known));
    bits_.skip(count - known);
  }
  template <int Count>
  void read(OpenEnum<Count>& name) {
    if (is_beyond(Bounds::kExtensible)) {
      name.value = Count + static_cast<std::int32_t>(bits_.take_small());
    } else {
      whole(name.value, 0, Count - 1);
    }
  }
  template <class... Alternatives>
  void read(std::variant<Alternatives...>& choice) {
    constexpr int kKnown = kKnownAlternatives<Alternatives...>;
    std::size_t index = kKnown;
    if (kKnown < sizeof...(Alternatives) && is_beyond(Bounds::kExtensible)) {
      bits_.take_small();
    } else {
      whole(index, 0, kKnown - 1);
    }
    [&]<std::size_t... Each>(std::index_sequence<Each...>) {
      ((index == Each ? read(choice.template emplace<Each>()) : void()), ...);
    }
    (std::index_sequence_for<Alternatives...>());
  }

  BitReader bits_;
};

template <class Dialect>
class Encoder {
 public:
  const Dialect dialect;

  template <class T>
  static Bytes encode(const T& value, Dialect spoken) {
    Encoder encoder(spoken);
    encoder.write(value);
    return encoder.bits_.finish();
  }

  void operator()(const auto&... members) {
    (write_presence(members), ...);
    (write(members), ...);
  }
  void extensible(const auto&... members) {
    bits_.put(0, 1);
    (*this)(members...);
  }
  void extended(std::size_t place, const std::optional<Bytes>& addition, const auto&... members) {
    write(addition.has_value());
    (*this)(members...);
    if (!addition) return;
    bits_.put_small(place);
    bits_.put(1, static_cast<int>(place) + 1);
    write(addition);
  }
  void whole(std::int64_t value, std::int64_t least, std::int64_t most) {
    if (value < least || value > most) refuse("a number is outside its range");
    bits_.put(value - least, bits_for(least, most));
  }
  void list(const auto& items, int least, int most, Bounds kind) {
    const bool is_beyond =
        kind == Bounds::kExtensible && (std::ssize(items) < least || std::ssize(items) > most);
    if (kind == Bounds::kExtensible) write(is_beyond);
    is_beyond ? bits_.put_count(items.size()) : whole(std::ssize(items), least, most);
    for (const auto& item : items) write(item);
  }
  void nested(const auto& value) { bits_.put_octets(encode(value, dialect)); }

 private:
  explicit Encoder(Dialect spoken) : dialect(spoken) {}

  template <class T>
  void write_presence(const T& member) {
    if constexpr (kIsOptional<T>) write(member.has_value());
  }
  // One function names a type's members for both directions, so it can't be const. Nothing here changes them.
  template <class T>
  void write(const T& value) {
    if constexpr (requires(T & same) { same.code(*this); }) {
      const_cast<T&>(value).code(*this);
    } else {
      const_cast<T&>(value).fields(*this);
    }
  }
  template <class T>
  void write(const std::optional<T>& value) {
    if (value) write(*value);
  }
  void write(bool value) { bits_.put(value ? 1 : 0, 1); }
  void write(const Bytes& octets) { bits_.put_octets(octets); }
  void write(Unknown) { refuse("what a later edition added can't be written"); }
  template <std::int64_t Least, std::int64_t Most>
  void write(const Int<Least, Most>& number) {
    whole(number, Least, Most);
  }
  template <class T, int Least, int Most, Bounds Kind, class Items>
  void write(const List<T, Least, Most, Kind, Items>& items) {
    list(items, Least, Most, Kind);
  }
  template <int Count, Bounds Kind>
  void write(const Bits<Count, Kind>& string) {
    if (Kind == Bounds::kExtensible) write(false);
    whole(string.value, 0, (std::int64_t{1} << Count) - 1);
  }
  template <int Count>
  void write(const OpenEnum<Count>& name) {
    write(name.value >= Count);
    name.value >= Count ? bits_.put_small(name.value - Count) : whole(name.value, 0, Count - 1);
  }
  template <class... Alternatives>
  void write(const std::variant<Alternatives...>& choice) {
    constexpr int kKnown = kKnownAlternatives<Alternatives...>;
    if (kKnown < sizeof...(Alternatives)) write(false);
    if (choice.index() < kKnown) whole(static_cast<std::int64_t>(choice.index()), 0, kKnown - 1);
    std::visit([this](const auto& chosen) { write(chosen); }, choice);
  }

  BitWriter bits_;
};

}  // namespace harborline::v2x
