#include "node/vehicle_socket.h"

#include <linux/filter.h>
#include <linux/sock_diag.h>
#include <netinet/udp.h>
#include <spdlog/spdlog.h>

#include "base/one_instant.h"

namespace harborline::node {
namespace {

// Holds a deadline's worth of reports at the busiest junction. More would only hold reports that are late.
constexpr int kBufferBytes = 4 << 20;
// What the kernel takes in one send.
constexpr std::size_t kMaxRunBytes = 48 * wire::kMaxDatagramBytes;
// A message's pieces and spares go to the kernel as one run from this many on. A virtual network may lose a
// run as a whole, so a lone spare is worth its own way through.
constexpr std::size_t kShortestJoinedRun = 5;
// Each address is kept for at least this long, or through this many other senders. An answer takes far less.
constexpr Duration kKeepLocalAddressFor = 5s;
constexpr std::size_t kMostLocalAddresses = 1 << 16;

template <class Value>
int set_option(asio::ip::udp::socket& socket, int option, const Value& value, int level = SOL_SOCKET) {
  return setsockopt(socket.native_handle(), level, option, &value, sizeof value);
}

template <class Value>
void require_option(asio::ip::udp::socket& socket, int option, const Value& value, int level = SOL_SOCKET) {
  if (set_option(socket, option, value, level) != 0) throw std::system_error(errno, std::system_category());
}

template <class Value>
std::optional<Value> control_value(msghdr& header, int level, int type) {
  for (cmsghdr* each = CMSG_FIRSTHDR(&header); each != nullptr; each = CMSG_NXTHDR(&header, each)) {
    if (each->cmsg_level != level || each->cmsg_type != type) continue;
    Value value{};
    std::memcpy(&value, CMSG_DATA(each), sizeof value);
    return value;
  }
  return std::nullopt;
}

template <class Value>
void add_control(msghdr& header, int level, int type, const Value& value) {
  auto* control = reinterpret_cast<cmsghdr*>(static_cast<char*>(header.msg_control) + header.msg_controllen);
  *control = {.cmsg_len = CMSG_LEN(sizeof value), .cmsg_level = level, .cmsg_type = type};
  std::memcpy(CMSG_DATA(control), &value, sizeof value);
  header.msg_controllen += CMSG_SPACE(sizeof value);
}

std::optional<WallTime> arrival_of(msghdr& header) {
  const auto time = control_value<timespec>(header, SOL_SOCKET, SCM_TIMESTAMPNS);
  if (!time) return std::nullopt;
  return WallTime{std::chrono::seconds{time->tv_sec} + Duration{time->tv_nsec / 1000}};
}

std::optional<Endpoint> destination_of(msghdr& header) {
  SocketAddress address{};
  if (const auto v4 = control_value<in_pktinfo>(header, IPPROTO_IP, IP_PKTINFO)) {
    address.v4 = {.sin_family = AF_INET, .sin_addr = v4->ipi_spec_dst};
  } else if (const auto v6 = control_value<in6_pktinfo>(header, IPPROTO_IPV6, IPV6_PKTINFO)) {
    address.v6 = {.sin6_family = AF_INET6, .sin6_addr = v6->ipi6_addr};
  } else {
    return std::nullopt;
  }
  return endpoint_of(address.any);
}

void add_source(msghdr& header, const Endpoint& source) {
  const SocketAddress address = socket_address_of(source);
  if (is_ipv4(source))
    return add_control(header, IPPROTO_IP, IP_PKTINFO, in_pktinfo{.ipi_spec_dst = address.v4.sin_addr});
  add_control(header, IPPROTO_IPV6, IPV6_PKTINFO, in6_pktinfo{.ipi6_addr = address.v6.sin6_addr});
}

}  // namespace

msghdr VehicleSocket::Slot::header(socklen_t address_bytes, std::size_t control_bytes) {
  return {&address, address_bytes, &span, 1, control.data(), control_bytes};
}

VehicleSocket::VehicleSocket(asio::io_context& io, const asio::ip::udp::endpoint& local, host::Lane lane)
    : socket_(io, local.protocol()) {
  if (lane.count > 1) require_option(socket_, SO_REUSEPORT, 1);
  require_option(socket_, SO_TIMESTAMPNS, 1);
  if (local.address().is_unspecified()) {
    const bool v4 = local.address().is_v4();
    require_option(socket_, v4 ? IP_PKTINFO : IPV6_RECVPKTINFO, 1, v4 ? IPPROTO_IP : IPPROTO_IPV6);
  }
  enlarge_buffers();
  socket_.bind(local);
  if (lane.count > 1) steer_by_region(lane);
  for (std::size_t index = 0; index < kBatch; ++index) expect_datagram(index);
}

void VehicleSocket::enlarge_buffers() {
  // Only a privileged process may pass the system's limit.
  if (set_option(socket_, SO_SNDBUFFORCE, kBufferBytes) != 0)
    require_option(socket_, SO_SNDBUF, kBufferBytes);
  if (set_option(socket_, SO_RCVBUFFORCE, kBufferBytes) != 0)
    require_option(socket_, SO_RCVBUF, kBufferBytes);
  asio::socket_base::receive_buffer_size granted;
  socket_.get_option(granted);
  if (granted.value() < kBufferBytes) {
    spdlog::warn("a burst of reports may overflow the receive buffer: set net.core.rmem_max to {} or more",
                 kBufferBytes);
  }
}

void VehicleSocket::steer_by_region(host::Lane lane) {
  // Lane::has, for the kernel: the little-endian region modulo the number of lanes.
  std::array<sock_filter, 7> program{{
      BPF_STMT(BPF_LD | BPF_B | BPF_ABS, wire::kRegionHintOffset + 1),
      BPF_STMT(BPF_ALU | BPF_LSH | BPF_K, 8),
      BPF_STMT(BPF_MISC | BPF_TAX, 0),
      BPF_STMT(BPF_LD | BPF_B | BPF_ABS, wire::kRegionHintOffset),
      BPF_STMT(BPF_ALU | BPF_OR | BPF_X, 0),
      BPF_STMT(BPF_ALU | BPF_MOD | BPF_K, lane.count),
      BPF_STMT(BPF_RET | BPF_A, 0),
  }};
  require_option(socket_, SO_ATTACH_REUSEPORT_CBPF, sock_fprog{program.size(), program.data()});
}

void VehicleSocket::expect_datagram(std::size_t index) {
  Slot& slot = in_slots_[index];
  slot.span = {in_bytes_[index].data(), in_bytes_[index].size()};
  in_headers_[index].msg_hdr = slot.header(sizeof slot.address, slot.control.size());
}

std::span<const VehicleSocket::Datagram> VehicleSocket::receive(Now& now) {
  const Instant asked = read_clocks().mono;
  const std::size_t count =
      std::max(0, recvmmsg(socket_.native_handle(), in_headers_.data(), kBatch, MSG_DONTWAIT, nullptr));
  now = read_one_instant();
  for (std::size_t index = 0; index < count; ++index) {
    mmsghdr& header = in_headers_[index];
    // The kernel stamps by the time of day, which may jump. The monotonic clock bounds the wait.
    const Duration waited = std::clamp(now.wall - arrival_of(header.msg_hdr).value_or(now.wall), 0us,
                                       now.mono - last_found_empty_);
    received_[index] = {
        endpoint_of(in_slots_[index].address.any), {in_bytes_[index].data(), header.msg_len}, waited};
    if (const auto local = destination_of(header.msg_hdr))
      note_local_address(received_[index].from, local->address, now.mono);
    counters_.bytes_received += header.msg_len;
    expect_datagram(index);
  }
  if (count < kBatch) last_found_empty_ = asked;
  return std::span(received_).first(count);
}

void VehicleSocket::note_local_address(const Endpoint& vehicle, const Address& local, Instant now) {
  auto& [lately, before] = local_addresses_;
  if (now >= local_addresses_turn_ || lately.size() == kMostLocalAddresses) {
    local_addresses_turn_ = now + kKeepLocalAddressFor;
    lately.swap(before);
    lately.clear();
  }
  lately[vehicle] = local;
}

const VehicleSocket::Address* VehicleSocket::local_address_for(const Endpoint& vehicle) const {
  for (const auto& addresses : local_addresses_) {
    if (const auto found = addresses.find(vehicle); found != addresses.end()) return &found->second;
  }
  return nullptr;
}

void VehicleSocket::wake_on_datagram() {
  if (std::exchange(waking_, true)) return;
  socket_.async_wait(asio::socket_base::wait_read, [this](asio::error_code) { waking_ = false; });
}

void VehicleSocket::send(const Endpoint& to, ByteView datagrams) {
  while (!datagrams.empty()) {
    const std::size_t size = std::min(datagrams.size(), segmenting_ ? kMaxRunBytes : wire::kMaxDatagramBytes);
    outgoing_.push_back({to, out_bytes_.size(), size});
    out_bytes_.insert(out_bytes_.end(), datagrams.begin(),
                      datagrams.begin() + static_cast<std::ptrdiff_t>(size));
    datagrams = datagrams.subspan(size);
    if (outgoing_.size() == kBatch) flush();
  }
}

msghdr VehicleSocket::describe(const Outgoing& outgoing, Slot& slot) {
  slot.address = socket_address_of(outgoing.to);
  slot.span = {&out_bytes_[outgoing.offset], outgoing.size};
  msghdr header = slot.header(slot.address.size(), 0);
  if (const Address* local = local_address_for(outgoing.to)) add_source(header, {*local});
  if (outgoing.datagrams() > 1)
    add_control(header, SOL_UDP, UDP_SEGMENT, static_cast<std::uint16_t>(outgoing.datagram_bytes));
  return header;
}

void VehicleSocket::join_runs() {
  for (auto first = outgoing_.begin(); first != outgoing_.end(); ++first) {
    const auto end = std::find_if(first, outgoing_.end(), [&](const Outgoing& one) {
      return one.size != first->size || one.to != first->to ||
             one.offset + one.size > first->offset + kMaxRunBytes;
    });
    const auto count = static_cast<std::size_t>(end - first);
    if (count < kShortestJoinedRun || first->datagrams() > 1) continue;
    first->datagram_bytes = std::exchange(first->size, count * first->size);
    outgoing_.erase(first + 1, end);
  }
}

void VehicleSocket::flush() {
  if (segmenting_) join_runs();
  std::array<Slot, kBatch> slots;
  std::array<mmsghdr, kBatch> headers;
  for (std::size_t index = 0; index < outgoing_.size(); ++index)
    headers[index] = {describe(outgoing_[index], slots[index])};
  for (std::size_t next = 0; next < outgoing_.size();) {
    const int sent = sendmmsg(socket_.native_handle(), &headers[next], outgoing_.size() - next, MSG_DONTWAIT);
    if (sent < 0) retry_or_drop(outgoing_[next++], errno);
    for (int each = 0; each < sent; ++each) count_sent(outgoing_[next++]);
  }
  outgoing_.clear();
  out_bytes_.clear();
}

// The kernel won't cut a run apart on some devices (EIO), nor for a path whose MTU is less than a datagram
// (EMSGSIZE, or EINVAL in older kernels). It does fragment a datagram that is sent alone.
void VehicleSocket::retry_or_drop(const Outgoing& run, int error) {
  if (run.datagrams() == 1 || (error != EIO && error != EMSGSIZE && error != EINVAL)) {
    counters_.send_drops += run.datagrams();
    return;
  }
  if (error == EIO) segmenting_ = false;
  for (std::size_t done = 0; done < run.size; done += run.datagram_bytes) {
    const Outgoing datagram{run.to, run.offset + done, std::min(run.datagram_bytes, run.size - done)};
    Slot slot;
    const msghdr header = describe(datagram, slot);
    if (sendmsg(socket_.native_handle(), &header, MSG_DONTWAIT) < 0) {
      ++counters_.send_drops;
    } else {
      count_sent(datagram);
    }
  }
}

void VehicleSocket::count_sent(const Outgoing& outgoing) {
  counters_.bytes_sent += outgoing.size;
  counters_.datagrams_sent += outgoing.datagrams();
}

SocketCounters VehicleSocket::counters() {
  std::array<std::uint32_t, SK_MEMINFO_VARS> memory{};
  socklen_t size = sizeof memory;
  getsockopt(socket_.native_handle(), SOL_SOCKET, SO_MEMINFO, memory.data(), &size);
  counters_.receive_drops = memory[SK_MEMINFO_DROPS];
  return counters_;
}

}  // namespace harborline::node
