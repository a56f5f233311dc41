// The binary form of messages and stored state. A struct names its layout once, for both directions:
//
//   void fields(auto& io) { io(vehicle, trust, pairs); }
//
// Numbers, enums and times are little-endian at their own width. A sequence is a LEB128 count and then its
// items, an optional is a flag and then its value, and a variant is its index and then its value.
#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <chrono>
#include <cmath>
#include <cstring>
#include <optional>
#include <ranges>
#include <tuple>
#include <variant>

#include "base/bytes.h"

namespace harborline {

static_assert(std::endian::native == std::endian::little);

// Marks a whole number as usually small. It is written as LEB128, after a zigzag if it is signed.
template <std::integral T>
struct Varint {
  T& value;
};
template <class T>
Varint(T&) -> Varint<T>;

// Marks up to eight values as usually zero. They are written as a mask, and then those that are not.
template <class... Ts>
struct Sparse {
  static_assert(sizeof...(Ts) <= 8);
  explicit Sparse(Ts&... each) : values(each...) {}
  std::tuple<Ts&...> values;
};

namespace codec_detail {
template <class T>
concept Scalar = std::is_arithmetic_v<T> || std::is_enum_v<T>;
template <class T>
concept Sequence = requires(T items) {
  items.push_back(*items.begin());
};
template <class T>
concept ByteSequence = Sequence<T> && std::ranges::contiguous_range<T> &&
                       std::is_integral_v<typename T::value_type> && sizeof(typename T::value_type) == 1;
template <class T>
concept Tuple = requires {
  std::tuple_size<T>::value;
};

// Gathers fields on the stack, since growing a vector by each would cost many times as much.
class Gatherer {
 public:
  explicit Gatherer(Bytes& out) : out_(out) {}

  void operator()(const auto&... values) { (put(values), ...); }

  void flush() {
    out_.insert(out_.end(), gathered_.begin(), gathered_.begin() + size_);
    size_ = 0;
  }

 private:
  void varint(std::uint64_t value) {
    for (; value >= 0x80; value >>= 7) put(static_cast<std::uint8_t>(value | 0x80));
    put(static_cast<std::uint8_t>(value));
  }

  template <class T>
  void put(const T& value) {
    if constexpr (codec_detail::Scalar<T>) {
      if (size_ + sizeof value > gathered_.size()) flush();
      std::memcpy(&gathered_[size_], &value, sizeof value);
      size_ += sizeof value;
    } else if constexpr (codec_detail::ByteSequence<T>) {
      varint(value.size());
      flush();
      const auto* first = reinterpret_cast<const std::uint8_t*>(value.data());
      out_.insert(out_.end(), first, first + value.size());
    } else if constexpr (codec_detail::Sequence<T>) {
      varint(value.size());
      for (const auto& item : value) put(item);
    } else if constexpr (codec_detail::Tuple<T>) {
      std::apply(*this, value);
    } else if constexpr (!std::is_empty_v<T>) {
      const_cast<T&>(value).fields(*this);  // One `fields` serves both directions. A Writer only reads.
    }
  }
  template <class Rep, class Period>
  void put(const std::chrono::duration<Rep, Period>& span) {
    put(span.count());
  }
  template <class Clock, class Span>
  void put(const std::chrono::time_point<Clock, Span>& time) {
    put(time.time_since_epoch());
  }
  template <class T>
  void put(const std::optional<T>& value) {
    put(value.has_value());
    if (value) put(*value);
  }
  template <class... Ts>
  void put(const std::variant<Ts...>& value) {
    put(static_cast<std::uint8_t>(value.index()));
    std::visit(*this, value);
  }
  template <class T>
  void put(const Varint<T>& number) {
    const auto bits = static_cast<std::uint64_t>(number.value);
    varint(std::is_signed_v<T> ? bits << 1 ^ (0 - (bits >> 63)) : bits);
  }
  template <class... Ts>
  void put(const Sparse<Ts...>& sparse) {
    const auto put_all = [this](const Ts&... values) {
      std::uint8_t mask = 0;
      int bit = 0;
      ((mask |= (values != Ts{}) << bit++), ...);
      put(mask);
      ((values != Ts{} ? put(values) : void()), ...);
    };
    std::apply(put_all, sparse.values);
  }

  Bytes& out_;
  std::array<std::uint8_t, 256> gathered_;
  std::size_t size_ = 0;
};
}  // namespace codec_detail

// Appends to a buffer.
class Writer {
 public:
  explicit Writer(Bytes& out) : out_(out) {}

  void operator()(const auto&... values) {
    codec_detail::Gatherer gatherer(out_);
    gatherer(values...);
    gatherer.flush();
  }

  void varint(std::uint64_t value) { (*this)(Varint{value}); }

  void append(const void* data, std::size_t size) {
    const auto* first = static_cast<const std::uint8_t*>(data);
    out_.insert(out_.end(), first, first + size);
  }

 private:
  Bytes& out_;
};

// Reads untrusted bytes. After the first fault, every read gives zeros and ok() is false. It refuses NaN and
// infinity, and an enum above its `kLast` where it has one.
class Reader {
 public:
  explicit Reader(ByteView in) : in_(in) {}

  void operator()(auto&&... values) { (get(values), ...); }

  std::uint64_t varint() {
    std::uint64_t value = 0;
    for (int shift = 0; shift < 64; shift += 7) {
      std::uint8_t byte = 0;
      get(byte);
      value |= static_cast<std::uint64_t>(byte & 0x7F) << shift;
      if (byte < 0x80) return value;
    }
    fail();
    return 0;
  }

  ByteView take(std::size_t size) {
    if (size > in_.size()) {
      fail();
      return {};
    }
    const ByteView taken = in_.first(size);
    in_ = in_.subspan(size);
    return taken;
  }

  void fail() {
    ok_ = false;
    in_ = {};
  }
  bool ok() const { return ok_; }
  ByteView rest() const { return in_; }

 private:
  template <codec_detail::Scalar T>
  void get_scalar(T& value) {
    value = T{};
    if (const ByteView bytes = take(sizeof value); !bytes.empty())
      std::memcpy(&value, bytes.data(), sizeof value);
    bool valid = true;
    if constexpr (std::is_floating_point_v<T>) valid = std::isfinite(value);
    if constexpr (requires { T::kLast; }) valid = value <= T::kLast;
    if (!valid) {
      value = T{};
      fail();
    }
  }

  template <class T>
  void get(T& value) {
    if constexpr (codec_detail::Scalar<T>) {
      get_scalar(value);
    } else if constexpr (codec_detail::ByteSequence<T>) {
      const ByteView bytes = take(varint());
      value.assign(bytes.begin(), bytes.end());
    } else if constexpr (codec_detail::Sequence<T>) {
      // Growing item by item means that a false count can't claim memory.
      value.clear();
      std::uint64_t count = varint();
      if (count > in_.size()) fail();
      for (; count > 0 && ok_; --count) get(value.emplace_back());
    } else if constexpr (codec_detail::Tuple<T>) {
      std::apply([this](auto&... items) { (*this)(items...); }, value);
    } else if constexpr (!std::is_empty_v<T>) {
      value.fields(*this);
    }
  }
  void get(bool& value) {
    std::uint8_t byte = 0;
    get(byte);
    if (byte > 1) fail();
    value = byte == 1;
  }
  template <class Rep, class Period>
  void get(std::chrono::duration<Rep, Period>& span) {
    Rep count{};
    get(count);
    // Leaves room to add and subtract decoded times without overflow.
    if constexpr (sizeof(Rep) == 8 && std::is_signed_v<Rep>) {
      if (count > (Rep{1} << 60) || count < -(Rep{1} << 60)) fail();
    }
    span = std::chrono::duration<Rep, Period>{ok_ ? count : Rep{}};
  }
  template <class Clock, class Span>
  void get(std::chrono::time_point<Clock, Span>& time) {
    Span since{};
    get(since);
    time = std::chrono::time_point<Clock, Span>{since};
  }
  template <class T>
  void get(std::optional<T>& value) {
    bool present = false;
    get(present);
    value.reset();
    if (present) get(value.emplace());
  }
  template <class... Ts>
  void get(std::variant<Ts...>& value) {
    std::uint8_t index = 0;
    get(index);
    std::size_t position = 0;
    if (!((position++ == index && (get(value.template emplace<Ts>()), true)) || ...)) fail();
  }
  template <class T>
  void get(Varint<T>& number) {
    const std::uint64_t bits = varint();
    if (bits > std::numeric_limits<std::make_unsigned_t<T>>::max()) fail();
    number.value = ok_ ? static_cast<T>(std::is_signed_v<T> ? bits >> 1 ^ (0 - (bits & 1)) : bits) : T{};
  }
  template <class... Ts>
  void get(Sparse<Ts...>& sparse) {
    std::uint8_t mask = 0;
    get(mask);
    if (mask >> sizeof...(Ts) != 0) fail();
    const auto get_next = [&]<class T>(T& value) {
      value = T{};
      if ((mask & 1) != 0) get(value);
      mask >>= 1;
    };
    std::apply([&](Ts&... values) { (get_next(values), ...); }, sparse.values);
  }

  ByteView in_;
  bool ok_ = true;
};

template <class T>
Bytes encode(const T& value) {
  Bytes out;
  Writer{out}(value);
  return out;
}

// Empty unless `bytes` is exactly one valid T.
template <class T>
std::optional<T> decode(ByteView bytes) {
  Reader reader(bytes);
  T value{};
  reader(value);
  if (!reader.ok() || !reader.rest().empty()) return std::nullopt;
  return value;
}

}  // namespace harborline
