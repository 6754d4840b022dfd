//! Asks Home Assistant's WebSocket API when the meter's last telegram came,
//! <https://developers.home-assistant.io/docs/api/websocket>.
//!
//! Since version 2024.4, a sensor's `last_reported` moves whenever its integration writes a value, even an equal one. The
//! REST API serves an old copy of it, but a template sees the true one. It is a sign of life only for an integration that
//! writes when the meter speaks. One that polls a dongle would go on writing after the dongle had lost its meter.

use futures::{SinkExt, StreamExt};
use reqwest::header::{CONNECTION, SEC_WEBSOCKET_KEY, SEC_WEBSOCKET_VERSION, UPGRADE};
use serde_json::{Value, json};
use tokio_tungstenite::WebSocketStream;
use tokio_tungstenite::tungstenite::handshake::client::generate_key;
use tokio_tungstenite::tungstenite::protocol::{Message, Role, WebSocketConfig};

/// The integration that writes its sensors for a telegram, and at no other time.
const DSMR: &str = "dsmr";
const LAST_REPORTED: &str = "{{ states[sensor].last_reported | default('') }}";

/// One connection. After a failure it is of no further use.
pub(super) struct TelegramTimes {
    socket: WebSocketStream<reqwest::Upgraded>,
    sensor: String,
    last_id: u64,
}

impl TelegramTimes {
    /// Connects and logs in. It gives nothing unless the sensor is of the DSMR integration.
    pub async fn connect(request: reqwest::RequestBuilder, token: &str, sensor: &str) -> Option<Self> {
        let request = request
            .header(CONNECTION, "Upgrade")
            .header(UPGRADE, "websocket")
            .header(SEC_WEBSOCKET_VERSION, "13")
            .header(SEC_WEBSOCKET_KEY, generate_key());
        let stream = request.send().await.ok()?.upgrade().await.ok()?;
        let bytes_max = Some(super::api::RESPONSE_BYTES_MAX);
        let config = WebSocketConfig::default().max_message_size(bytes_max).max_frame_size(bytes_max);
        let socket = WebSocketStream::from_raw_socket(stream, Role::Client, Some(config)).await;
        let mut times = Self { socket, sensor: sensor.into(), last_id: 0 };
        times.receive("auth_required").await?;
        times.send(json!({ "type": "auth", "access_token": token })).await?;
        times.receive("auth_ok").await?;
        let entry =
            times.command(json!({ "type": "config/entity_registry/get", "entity_id": sensor })).await?;
        (entry["result"]["platform"] == DSMR).then_some(times)
    }

    /// The time of the last telegram, as text. Older versions of Home Assistant give none.
    pub async fn last(&mut self) -> Option<String> {
        let variables = json!({ "sensor": self.sensor });
        self.command(json!({ "type": "render_template", "template": LAST_REPORTED, "variables": variables }))
            .await?;
        let rendered = self.receive("event").await?;
        // The template would be rendered again only when the sensor's value changes.
        self.command(json!({ "type": "unsubscribe_events", "subscription": self.last_id })).await?;
        rendered["event"]["result"].as_str().filter(|time| !time.is_empty()).map(str::to_owned)
    }

    async fn command(&mut self, mut command: Value) -> Option<Value> {
        self.last_id += 1;
        command["id"] = self.last_id.into();
        self.send(command).await?;
        self.receive("result").await.filter(|it| it["success"] == true)
    }

    async fn send(&mut self, message: Value) -> Option<()> {
        self.socket.send(Message::text(message.to_string())).await.ok()
    }

    /// The next message of this type, unless it is for an earlier command.
    async fn receive(&mut self, kind: &str) -> Option<Value> {
        loop {
            let Message::Text(text) = self.socket.next().await?.ok()? else { continue };
            let message: Value = serde_json::from_str(&text).ok()?;
            if message["type"] == kind && message["id"].as_u64().unwrap_or(0) == self.last_id {
                return Some(message);
            }
        }
    }
}
