#include <mqtt_protocol.h>
#include <sodium.h>

#include "base/file.h"
#include "events/receiver.h"
#include "mqtt/dial.h"

namespace harborline::events {
namespace {

// A connection that waits for the broker's answer to each thing that it sends.
class Publisher {
 public:
  Publisher(const mqtt::Broker& broker, std::size_t turn)
      : client_(mqtt::dial(broker, broker.client_id(std::uint64_t{randombytes_random()} << 32), turn, {})) {
    client_->owner = this;
    mosquitto_connect_callback_set(handle(), [](mosquitto*, void* self, int reason) { hear(self, reason); });
    mosquitto_publish_v5_callback_set(handle(), [](mosquitto*, void* self, int, int reason,
                                                   const mosquitto_property*) { hear(self, reason); });
    await("the connection");
  }
  Publisher(const Publisher&) = delete;
  Publisher& operator=(const Publisher&) = delete;
  ~Publisher() { mosquitto_disconnect(handle()); }

  void publish(const std::string& topic, const std::string& body) {
    client_->check(mosquitto_publish(handle(), nullptr, topic.c_str(), static_cast<int>(body.size()),
                                     body.data(), 1, false));
    await("the event");
  }

 private:
  mosquitto* handle() const { return client_->handle.get(); }
  static void hear(void* client, int reason) {
    static_cast<Publisher*>(static_cast<mqtt::Client*>(client)->owner)->answer_ = reason;
  }

  void await(const char* what) {
    answer_.reset();
    for (const Instant deadline = BootClock::now() + mqtt::kPatience; !answer_;) {
      if (BootClock::now() > deadline) throw Error("it does not answer");
      const int result = mosquitto_loop(handle(), 100, 1);
      if (!answer_) client_->check(result);
    }
    if (answer_ >= MQTT_RC_UNSPECIFIED)
      throw Error("it refused {}: {}", what, mosquitto_reason_string(answer_.value_or(0)));
  }

  std::unique_ptr<mqtt::Client> client_;
  std::optional<int> answer_;
};

}  // namespace

Receiver mqtt_topic(const std::filesystem::path& settings) {
  mqtt::Broker broker;
  std::string topic = "harborline/events";
  TomlSection::read_all(
      parse_toml(InputFile(settings).read_all(1 << 20), settings.string()), [&](TomlSection& top) {
        broker = mqtt::read_broker(top);
        top.text("topic", topic);
        top.require(mqtt::is_topic(topic), fmt::format("topic: \"{}\" is no MQTT topic", topic));
      });
  mosquitto_lib_init();
  return [broker, topic, turn = std::size_t{0}]() mutable -> Send {
    try {
      auto publisher = std::make_shared<Publisher>(broker, turn);
      return [publisher, topic](const std::string& body) { publisher->publish(topic, body); };
    } catch (const Error& error) {
      ++turn;
      throw Error("{}: {}", broker.address.host, error.what());
    }
  };
}

}  // namespace harborline::events
